#include "mpi/calls/conversions.hpp"

#include <cstring>

// The sentinels that mpi.h declares. Only their addresses matter.
namespace {
int unweighted;
int weights_empty;
MPI_F08_status fortran_status_ignore;
MPI_F08_status fortran_statuses_ignore;
}  // namespace

int* const MPI_UNWEIGHTED = &unweighted;
int* const MPI_WEIGHTS_EMPTY = &weights_empty;
MPI_Fint* MPI_F_STATUS_IGNORE = &fortran_status_ignore.count_lo;
MPI_Fint* MPI_F_STATUSES_IGNORE = &fortran_statuses_ignore.count_lo;
MPI_F08_status* MPI_F08_STATUS_IGNORE = &fortran_status_ignore;
MPI_F08_status* MPI_F08_STATUSES_IGNORE = &fortran_statuses_ignore;

namespace tocsin::mpi {

static_assert(sizeof(MPI_Status) == MPI_F_STATUS_SIZE * sizeof(MPI_Fint));

MPI_Fint same_handle(MPI_Comm comm) { return comm; }

void status_c2f(const MPI_Status& c_status, std::span<MPI_Fint> f_status) {
  std::memcpy(f_status.data(), &c_status, sizeof c_status);
}

void status_f2c(std::span<const MPI_Fint> f_status, MPI_Status& c_status) {
  std::memcpy(&c_status, f_status.data(), sizeof c_status);
}

void status_c2f08(const MPI_Status& c_status, MPI_F08_status& f08_status) { f08_status = c_status; }

void status_f082f(std::span<const MPI_F08_status> f08_status, std::span<MPI_Fint> f_status) {
  status_c2f(f08_status.front(), f_status);
}

void status_f082c(std::span<const MPI_F08_status> f08_status, MPI_Status& c_status) {
  c_status = f08_status.front();
}

}  // namespace tocsin::mpi
