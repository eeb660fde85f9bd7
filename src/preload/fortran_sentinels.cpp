// Fortran passes MPI_IN_PLACE and the like as addresses in common blocks, and every library that is
// built from Fortran defines its own copy of those. Libraries that are opened without RTLD_GLOBAL,
// as Python opens its modules, share one copy only if it is already in the global scope. Ours would
// otherwise take their sentinel for a buffer of zeros.
//
// The sizes are those of fortran/arguments.hpp and open_mpi/interface.hpp.
#pragma GCC visibility push(default)
extern "C" {

alignas(64) int mpipriv1_[7], mpipriv2_[6], mpifcmb5_, mpifcmb9_;
alignas(64) char mpiprivc_[2];

alignas(64) int mpi_fortran_bottom_, mpi_fortran_in_place_, mpi_fortran_errcodes_ignore_,
    mpi_fortran_unweighted_, mpi_fortran_weights_empty_, mpi_fortran_status_ignore_[6],
    mpi_fortran_statuses_ignore_[6];
}
#pragma GCC visibility pop
