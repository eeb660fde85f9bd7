// The calls, besides those for attributes, whose form in Open MPI's interface the table cannot
// describe.
#include <memory>

#include "open_mpi/hand_written.hpp"

extern "C" void tocsin_round_every_extent();

namespace tocsin::open_mpi {
namespace {

[[gnu::constructor]] void lay_out_types_as_open_mpi_does() { tocsin_round_every_extent(); }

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

using Conversion = int(void* memory, void* datatype, int count, void* file, MPI_Offset position,
                       void* state);
using ExtentInFile = int(void* datatype, MPI_Aint* extent, void* state);

struct Datarep {
  Conversion* on_read;
  Conversion* on_write;
  ExtentInFile* on_extent;
  void* state;

  bool operator<(const Datarep& other) const { return bytes_precede(*this, other); }

  template <Conversion* Datarep::*function>
  static int convert(void* memory, int datatype, int count, void* file, MPI_Offset position,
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

// The arguments of the two array constructors include constants.
void convert_contents(int combiner, std::span<int> integers) {
  if (combiner != MPI_COMBINER_SUBARRAY && combiner != MPI_COMBINER_DARRAY) return;
  integers.back() = Order::from_core(integers.back());
  if (combiner == MPI_COMBINER_SUBARRAY) return;
  const int dimensions = integers[2];
  for (int& each : integers.subspan(3 + dimensions, dimensions))
    each = Distribution::from_core(each);
  for (int& each : integers.subspan(3 + 2 * dimensions, dimensions))
    each = BlockSize::from_core(each);
}

}  // namespace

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

TOCSIN_C_CALL(Register_datarep, (const char* name, Conversion* read, Conversion* write,
                                 ExtentInFile* extent, void* state)) {
  return conclude(core::Register_datarep(
      name, read != nullptr ? Datarep::convert<&Datarep::on_read> : nullptr,
      write != nullptr ? Datarep::convert<&Datarep::on_write> : nullptr,
      extent != nullptr ? Datarep::extent : nullptr, keep(Datarep{read, write, extent, state})));
}

TOCSIN_C_CALL(Type_get_contents,
              (void* datatype, int max_integers, int max_addresses, int max_datatypes,
               int* integers, MPI_Aint* addresses, void** datatypes)) {
  const MPI_Datatype ours = Pointer<Datatype>::to_core(datatype);
  const int error =
      core::Type_get_contents(ours, max_integers, max_addresses, max_datatypes, integers, addresses,
                              convert<Pointer<Datatype>>(datatypes, max_datatypes).data());
  if (error != MPI_SUCCESS) return conclude(error);
  int combiner = MPI_COMBINER_NAMED;
  core::Type_get_envelope(ours, &max_integers, &max_addresses, &max_datatypes, &combiner);
  convert_contents(combiner, std::span(integers, max_integers));
  return MPI_SUCCESS;
}

TOCSIN_C_CALL(Status_c2f, (const Status::Theirs* from, Status::Theirs* to)) {
  *to = *from;
  return MPI_SUCCESS;
}
TOCSIN_C_CALL(Status_f2c, (const Status::Theirs* from, Status::Theirs* to)) {
  return their_Status_c2f(from, to);
}

extern "C" {

void mpi_buffer_detach_(void* /*buffer*/, int* size, int* ierror) {
  void* address = nullptr;
  *ierror = conclude(core::Buffer_detach(&address, size));
}

// An opaque call is enough to make the compiler assume that the buffer has changed.
void mpi_f_sync_reg_(void* /*buffer*/) {}
}

}  // namespace tocsin::open_mpi
