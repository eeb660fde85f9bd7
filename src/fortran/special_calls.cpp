// The few calls, besides those for attributes, whose Fortran form the table cannot describe.
#include <memory>

#include "fortran/arguments.hpp"

namespace tocsin::fortran {
namespace {

struct FortranRequestCallbacks {
  using Query = void(MPI_Aint* extra, MPI_Status* status, int* ierror);
  using Free = void(MPI_Aint* extra, int* ierror);
  using Cancel = void(MPI_Aint* extra, int* complete, int* ierror);

  Query* on_query;
  Free* on_free;
  Cancel* on_cancel;
  MPI_Aint* extra;  // The application's variable itself, which its callbacks may modify.

  static int query(void* state, MPI_Status* status) {
    const auto* self = static_cast<FortranRequestCallbacks*>(state);
    return call_back(self->on_query, self->extra, status);
  }
  static int free(void* state) {
    const std::unique_ptr<FortranRequestCallbacks> self(
        static_cast<FortranRequestCallbacks*>(state));
    return call_back(self->on_free, self->extra);
  }
  static int cancel(void* state, int complete) {
    const auto* self = static_cast<FortranRequestCallbacks*>(state);
    return call_back(self->on_cancel, self->extra, &complete);
  }
};

}  // namespace

extern "C" {

void pmpi_grequest_start_(FortranRequestCallbacks::Query* query,
                          FortranRequestCallbacks::Free* free,
                          FortranRequestCallbacks::Cancel* cancel, MPI_Aint* extra,
                          MPI_Request* request, int* ierror) {
  auto* state = new FortranRequestCallbacks{query, free, cancel, extra};
  const int error =
      PMPI_Grequest_start(FortranRequestCallbacks::query, FortranRequestCallbacks::free,
                          FortranRequestCallbacks::cancel, state, request);
  if (error != MPI_SUCCESS) delete state;
  report(error, ierror);
}
TOCSIN_FORTRAN_NAMES(grequest_start);

// Only mpi_f08 has a pointer to put the address in.
void pmpi_buffer_detach_f08_(void* address, int* size, int* ierror) {
  report(PMPI_Buffer_detach(address, size), ierror);
}
void pmpi_buffer_detach_(void* /*buffer*/, int* size, int* ierror) {
  void* address = nullptr;
  pmpi_buffer_detach_f08_(&address, size, ierror);
}
TOCSIN_FORTRAN_ALIAS(mpi_buffer_detach_f08_, pmpi_buffer_detach_f08_);
TOCSIN_FORTRAN_ALIAS(mpi_buffer_detach_, pmpi_buffer_detach_);

// An opaque call is enough to make the compiler assume that the buffer has changed.
void mpi_f_sync_reg_(void* /*buffer*/) {}
TOCSIN_FORTRAN_ALIAS(mpi_f_sync_reg_f08ts_, mpi_f_sync_reg_);
}

}  // namespace tocsin::fortran
