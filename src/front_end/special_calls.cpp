// The calls, besides those for attributes, that the generator cannot convert.
#include <memory>

#include "front_end/hand_written.hpp"

namespace tocsin::front_end {
namespace {

struct GeneralizedRequest {
  int (*on_query)(void* state, Status::Theirs* status);
  int (*on_free)(void* state);
  int (*on_cancel)(void* state, int complete);
  void* state;

  static int query(void* state, MPI_Status* status) {
    const auto* self = static_cast<GeneralizedRequest*>(state);
    Status::Theirs theirs = Status::from_core(*status);
    const int error = self->on_query != nullptr ? self->on_query(self->state, &theirs) : 0;
    *status = Status::to_core(theirs);
    return Error::to_core(error);
  }
  static int free(void* state) {
    const std::unique_ptr<GeneralizedRequest> self(static_cast<GeneralizedRequest*>(state));
    return self->on_free != nullptr ? Error::to_core(self->on_free(self->state)) : 0;
  }
  static int cancel(void* state, int complete) {
    const auto* self = static_cast<GeneralizedRequest*>(state);
    return self->on_cancel != nullptr ? Error::to_core(self->on_cancel(self->state, complete)) : 0;
  }
};

template <typename Count>
using Conversion = int(void* memory, void* datatype, Count count, void* file, MPI_Offset position,
                       void* state);
using ExtentInFile = int(void* datatype, MPI_Aint* extent, void* state);

template <typename Count>
struct Datarep {
  Conversion<Count>* on_read;
  Conversion<Count>* on_write;
  ExtentInFile* on_extent;
  void* state;

  bool operator<(const Datarep& other) const { return bytes_precede(*this, other); }

  template <Conversion<Count>* Datarep::*function>
  static int convert(void* memory, int datatype, Count count, void* file, MPI_Offset position,
                     void* state) {
    const auto* self = static_cast<Datarep*>(state);
    return (self->*function)(memory, Pointer<Datatype>::from_core(datatype), count, file, position,
                             self->state);
  }
  static int extent(int datatype, MPI_Aint* extent, void* state) {
    const auto* self = static_cast<Datarep*>(state);
    return self->on_extent(Pointer<Datatype>::from_core(datatype), extent, self->state);
  }
};

template <typename Count>
int register_datarep(auto register_in_core, const char* name, Datarep<Count> functions) {
  using Adapter = Datarep<Count>;
  return conclude(register_in_core(
      name, functions.on_read != nullptr ? Adapter::template convert<&Adapter::on_read> : nullptr,
      functions.on_write != nullptr ? Adapter::template convert<&Adapter::on_write> : nullptr,
      functions.on_extent != nullptr ? Adapter::extent : nullptr, keep(functions)));
}

// The integers of the two array constructors include constants. A darray's end in its
// distributions, their arguments, the grid and the order.
void convert_contents(MPI_Datatype datatype, int* contents) {
  MPI_Count count = 0;
  MPI_Count ignored = 0;
  int combiner = MPI_COMBINER_NAMED;
  core::Type_get_envelope_c(datatype, &count, &ignored, &ignored, &ignored, &combiner);
  if (combiner != MPI_COMBINER_SUBARRAY && combiner != MPI_COMBINER_DARRAY) return;
  const std::span integers(contents, count);
  integers.back() = Order::from_core(integers.back());
  if (combiner == MPI_COMBINER_SUBARRAY) return;
  const int dimensions = integers[2];
  const std::span<int> tail = integers.last(3 * dimensions + 1);
  for (int& each : tail.first(dimensions)) each = Distribution::from_core(each);
  for (int& each : tail.subspan(dimensions, dimensions)) each = BlockSize::from_core(each);
}

}  // namespace

// A status has the same layout in C and in both Fortran interfaces.
#define TOCSIN_STATUS_CONVERSION(name)                                    \
  TOCSIN_C_CALL(name, (const Status::Theirs* from, Status::Theirs* to)) { \
    *to = *from;                                                          \
    return MPI_SUCCESS;                                                   \
  }
TOCSIN_STATUS_CONVERSION(Status_c2f)
TOCSIN_STATUS_CONVERSION(Status_f2c)
TOCSIN_STATUS_CONVERSION(Status_c2f08)
TOCSIN_STATUS_CONVERSION(Status_f082c)
TOCSIN_STATUS_CONVERSION(Status_f2f08)
TOCSIN_STATUS_CONVERSION(Status_f082f)

TOCSIN_C_CALL(Grequest_start,
              (decltype(GeneralizedRequest::on_query) query,
               decltype(GeneralizedRequest::on_free) free,
               decltype(GeneralizedRequest::on_cancel) cancel, void* state, void** request)) {
  auto* adapted = new GeneralizedRequest{query, free, cancel, state};
  const int error = core::Grequest_start(GeneralizedRequest::query, GeneralizedRequest::free,
                                         GeneralizedRequest::cancel, adapted,
                                         Converted<Pointer<Request>, void*>(request).data());
  if (error != MPI_SUCCESS) delete adapted;
  return conclude(error);
}

TOCSIN_C_CALL(Register_datarep, (const char* name, Conversion<int>* read, Conversion<int>* write,
                                 ExtentInFile* extent, void* state)) {
  return register_datarep<int>(core::Register_datarep, name, {read, write, extent, state});
}

TOCSIN_C_CALL(Register_datarep_c,
              (const char* name, Conversion<MPI_Count>* read, Conversion<MPI_Count>* write,
               ExtentInFile* extent, void* state)) {
  return register_datarep<MPI_Count>(core::Register_datarep_c, name, {read, write, extent, state});
}

TOCSIN_C_CALL(Type_get_contents,
              (void* datatype, int max_integers, int max_addresses, int max_datatypes,
               int* integers, MPI_Aint* addresses, void** datatypes)) {
  const MPI_Datatype ours = Pointer<Datatype>::to_core(datatype);
  const int error =
      core::Type_get_contents(ours, max_integers, max_addresses, max_datatypes, integers, addresses,
                              convert<Pointer<Datatype>>(datatypes, max_datatypes).data());
  if (error == MPI_SUCCESS) convert_contents(ours, integers);
  return conclude(error);
}

TOCSIN_C_CALL(Type_get_contents_c,
              (void* datatype, MPI_Count max_integers, MPI_Count max_addresses,
               MPI_Count max_large_counts, MPI_Count max_datatypes, int* integers,
               MPI_Aint* addresses, MPI_Count* large_counts, void** datatypes)) {
  const MPI_Datatype ours = Pointer<Datatype>::to_core(datatype);
  const int error = core::Type_get_contents_c(
      ours, max_integers, max_addresses, max_large_counts, max_datatypes, integers, addresses,
      large_counts, convert<Pointer<Datatype>>(datatypes, max_datatypes).data());
  if (error == MPI_SUCCESS) convert_contents(ours, integers);
  return conclude(error);
}

}  // namespace tocsin::front_end
