// The data and the calls that only Open MPI's interface has, or has in a form of its own.
#include "front_end/hand_written.hpp"

alignas(64) int mpi_fortran_bottom_, mpi_fortran_in_place_, mpi_fortran_errcodes_ignore_,
    mpi_fortran_unweighted_, mpi_fortran_weights_empty_;
alignas(64) tocsin::front_end::TheirStatus mpi_fortran_status_ignore_, mpi_fortran_statuses_ignore_;

// C code that is handed a Fortran status compares it with these.
MPI_Fint* MPI_F_STATUS_IGNORE = &mpi_fortran_status_ignore_.source;
MPI_Fint* MPI_F_STATUSES_IGNORE = &mpi_fortran_statuses_ignore_.source;
MPI_F08_status* MPI_F08_STATUS_IGNORE =
    reinterpret_cast<MPI_F08_status*>(&mpi_fortran_status_ignore_);
MPI_F08_status* MPI_F08_STATUSES_IGNORE =
    reinterpret_cast<MPI_F08_status*>(&mpi_fortran_statuses_ignore_);

namespace tocsin::front_end {

// Open MPI has a type for each level of the hardware. A process is taken to share no part of its
// node with another, as Open MPI does when processes are not bound.
int split_by_type(MPI_Comm comm, int type, int key, MPI_Info info, MPI_Comm* newcomm) {
  constexpr int hardware_thread = 1;
  constexpr int board = 8;
  constexpr int host = 9;
  constexpr int cluster = 11;
  if (type == board || type == host) type = SplitType::from_core(MPI_COMM_TYPE_SHARED);
  if (type < hardware_thread || type > cluster) {
    return core::Comm_split_type(comm, SplitType::to_core(type), key, info, newcomm);
  }
  int color = 0;
  const int error = type < board ? core::Comm_rank(comm, &color) : MPI_SUCCESS;
  return error != MPI_SUCCESS ? error : core::Comm_split(comm, color, key, newcomm);
}

void count_from_one(int* indices, int count, int error) {
  // A call that rejected its arguments has written neither the indices nor their count.
  error = Error::to_core(error);
  if (error == MPI_ERR_ARG || error == MPI_ERR_COUNT || error == MPI_ERR_REQUEST) return;
  for (int& index : std::span(indices, std::max(count, 0))) index += index >= 0 ? 1 : 0;
}

extern "C" {

void mpi_buffer_detach_(void* /*buffer*/, int* size, int* ierror) {
  void* address = nullptr;
  *ierror = conclude(core::Buffer_detach(&address, size));
}

void mpi_status_f2f08_(const TheirStatus* from, TheirStatus* to, int* ierror) {
  *to = *from;
  if (ierror != nullptr) *ierror = MPI_SUCCESS;
}
[[gnu::alias("mpi_status_f2f08_")]] decltype(mpi_status_f2f08_) mpi_status_f2f08_f08_,
    mpi_status_f082f_, mpi_status_f082f_f08_;

int MPIX_Query_cuda_support() { return 0; }
int MPIX_Query_rocm_support() { return 0; }

// An opaque call is enough to make the compiler assume that the buffer has changed.
void mpi_f_sync_reg_(void* /*buffer*/) {}
void mpi_f_sync_reg_f08_(void* /*buffer*/) {}
}

extern "C" {

// The predefined attribute callbacks, which are functions in Open MPI.
int OMPI_C_MPI_DUP_FN(void* /*owner*/, int /*keyval*/, void* /*state*/, void* value, void* copy,
                      int* flag) {
  *static_cast<void**>(copy) = value;
  *flag = 1;
  return MPI_SUCCESS;
}
int OMPI_C_MPI_NULL_COPY_FN(void* /*owner*/, int /*keyval*/, void* /*state*/, void* /*value*/,
                            void* /*copy*/, int* flag) {
  *flag = 0;
  return MPI_SUCCESS;
}
int OMPI_C_MPI_NULL_DELETE_FN(void* /*owner*/, int /*keyval*/, void* /*value*/, void* /*state*/) {
  return MPI_SUCCESS;
}

#define TOCSIN_CALLBACKS(owner)                                                             \
  [[gnu::alias("OMPI_C_MPI_DUP_FN")]] CopyFunction OMPI_C_MPI_##owner##_DUP_FN;             \
  [[gnu::alias("OMPI_C_MPI_NULL_COPY_FN")]] CopyFunction OMPI_C_MPI_##owner##_NULL_COPY_FN; \
  [[gnu::alias("OMPI_C_MPI_NULL_DELETE_FN")]] DeleteFunction OMPI_C_MPI_##owner##_NULL_DELETE_FN
TOCSIN_CALLBACKS(COMM);
TOCSIN_CALLBACKS(TYPE);
TOCSIN_CALLBACKS(WIN);
}

}  // namespace tocsin::front_end
