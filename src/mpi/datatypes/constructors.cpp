#include <utility>

#include "mpi/calls/datatypes.hpp"
#include "mpi/datatypes/handles.hpp"
#include "mpi/datatypes/layouts.hpp"
#include "mpi/entry/arguments.hpp"

namespace tocsin::mpi {
namespace {

using Addresses = std::vector<MPI_Aint>;

Addresses in_bytes(std::span<const MPI_Aint> values) { return {values.begin(), values.end()}; }

// Of the interface through which this thread is calling. One process may use several.
thread_local messaging::Datatype::Padding callers_padding = messaging::Datatype::Padding::none;

// Records a constructor's arguments, in the order in which MPI_Type_get_contents returns them.
class Construction {
 public:
  explicit Construction(int combiner)
      : contents_{.combiner = combiner, .padding = callers_padding} {}

  // Each of `values` is a number or a span. All but the addresses count as integers.
  void note(const auto&... values) { (append(values), ...); }
  void use(MPI_Datatype component, const char* argument) {
    contents_.components.push_back(to_type_object(component, argument).contents);
    items_.push_back(contents_.components.back()->layout);
  }

  [[nodiscard]] MPI_Datatype finish() {
    contents_.layout = lay_out(contents_, items_);
    return add_datatype(std::make_shared<TypeContents>(std::move(contents_)));
  }

 private:
  void append(MPI_Count integer) { contents_.integers.push_back(integer); }
  void append(const Addresses& addresses) {
    contents_.addresses.assign(addresses.begin(), addresses.end());
  }
  template <typename T>
  void append(std::span<const T> values) {
    for (const T value : values) append(value);
  }

  TypeContents contents_;
  std::vector<messaging::DatatypeRef> items_;
};

MPI_Count count_of(auto values) { return std::ssize(values); }

MPI_Datatype derive(int combiner, MPI_Datatype oldtype, const auto&... arguments) {
  Construction made(combiner);
  made.note(arguments...);
  made.use(oldtype, "oldtype");
  return made.finish();
}

}  // namespace

// libmpi.so.40 turns this on around each of its constructors.
extern "C" [[gnu::visibility("default")]] void tocsin_round_extents(bool is_on) {
  using enum messaging::Datatype::Padding;
  callers_padding = is_on ? to_alignment : none;
}

void note_large_constructor(MPI_Datatype handle) {
  // Nothing else refers to the contents yet.
  const_cast<TypeContents&>(*to_type_object(handle, "newtype").contents).has_large_counts = true;
}

void type_contiguous(MPI_Count count, MPI_Datatype oldtype, MPI_Datatype& newtype) {
  newtype = derive(MPI_COMBINER_CONTIGUOUS, oldtype, count);
}

void type_vector(MPI_Count count, MPI_Count length, MPI_Count stride, MPI_Datatype oldtype,
                 MPI_Datatype& newtype) {
  newtype = derive(MPI_COMBINER_VECTOR, oldtype, count, length, stride);
}

void type_create_hvector(MPI_Count count, MPI_Count length, MPI_Aint stride, MPI_Datatype oldtype,
                         MPI_Datatype& newtype) {
  newtype = derive(MPI_COMBINER_HVECTOR, oldtype, count, length, Addresses{stride});
}

void type_indexed(std::span<const MPI_Count> lengths, std::span<const MPI_Count> displacements,
                  MPI_Datatype oldtype, MPI_Datatype& newtype) {
  newtype = derive(MPI_COMBINER_INDEXED, oldtype, count_of(lengths), lengths, displacements);
}

void type_create_hindexed(std::span<const MPI_Count> lengths,
                          std::span<const MPI_Aint> displacements, MPI_Datatype oldtype,
                          MPI_Datatype& newtype) {
  newtype =
      derive(MPI_COMBINER_HINDEXED, oldtype, count_of(lengths), lengths, in_bytes(displacements));
}

void type_create_indexed_block(MPI_Count length, std::span<const MPI_Count> displacements,
                               MPI_Datatype oldtype, MPI_Datatype& newtype) {
  newtype =
      derive(MPI_COMBINER_INDEXED_BLOCK, oldtype, count_of(displacements), length, displacements);
}

void type_create_hindexed_block(MPI_Count length, std::span<const MPI_Aint> displacements,
                                MPI_Datatype oldtype, MPI_Datatype& newtype) {
  newtype = derive(MPI_COMBINER_HINDEXED_BLOCK, oldtype, count_of(displacements), length,
                   in_bytes(displacements));
}

void type_create_struct(std::span<const MPI_Count> lengths, std::span<const MPI_Aint> displacements,
                        const MPI_Datatype* types, MPI_Datatype& newtype) {
  Construction made(MPI_COMBINER_STRUCT);
  made.note(count_of(lengths), lengths, in_bytes(displacements));
  for (std::size_t index = 0; index < lengths.size(); ++index) {
    made.use(not_null(types, "array_of_types")[index], "array_of_types");
  }
  newtype = made.finish();
}

void type_create_subarray(std::span<const MPI_Count> sizes, std::span<const MPI_Count> subsizes,
                          std::span<const MPI_Count> starts, int order, MPI_Datatype oldtype,
                          MPI_Datatype& newtype) {
  newtype = derive(MPI_COMBINER_SUBARRAY, oldtype, count_of(sizes), sizes, subsizes, starts, order);
}

void type_create_darray(int size, int rank, std::span<const MPI_Count> sizes,
                        std::span<const int> distributions, std::span<const int> arguments,
                        std::span<const int> grid, int order, MPI_Datatype oldtype,
                        MPI_Datatype& newtype) {
  newtype = derive(MPI_COMBINER_DARRAY, oldtype, size, rank, count_of(sizes), sizes, distributions,
                   arguments, grid, order);
}

void type_create_resized(MPI_Datatype oldtype, MPI_Aint lower, MPI_Aint extent,
                         MPI_Datatype& newtype) {
  newtype = derive(MPI_COMBINER_RESIZED, oldtype, Addresses{lower, extent});
}

Result type_dup(MPI_Datatype oldtype, MPI_Datatype& newtype) {
  const TypeObject& original = to_type_object(oldtype, "oldtype");
  TypeContents contents{original.contents->layout, MPI_COMBINER_DUP, {}, {}, {original.contents}};
  newtype = add_datatype(std::make_shared<TypeContents>(std::move(contents)), original.committed);
  Result copied =
      original.attributes.copy_to(oldtype, to_type_object(newtype, "newtype").attributes);
  if (copied.failed()) static_cast<void>(remove_datatype(newtype));
  return copied;
}

void type_commit(MPI_Datatype& datatype) { to_type_object(datatype, "datatype").committed = true; }

Result type_free(MPI_Datatype& datatype) { return remove_datatype(datatype); }

}  // namespace tocsin::mpi
