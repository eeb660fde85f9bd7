// The predefined attribute callbacks, which are subroutines in Fortran.
#include "fortran/arguments.hpp"

namespace {

template <typename Value>
void duplicate(const Value* in, Value* out, int* flag, int* ierror) {
  *out = *in;
  *flag = 1;
  *ierror = MPI_SUCCESS;
}

}  // namespace

extern "C" {

void mpi_dup_fn_(int*, int*, int*, const int* in, int* out, int* flag, int* ierror) {
  duplicate(in, out, flag, ierror);
}
void mpi_comm_dup_fn_(int*, int*, void*, const MPI_Aint* in, MPI_Aint* out, int* flag,
                      int* ierror) {
  duplicate(in, out, flag, ierror);
}
void mpi_null_copy_fn_(int*, int*, void*, void*, void*, int* flag, int* ierror) {
  *flag = 0;
  *ierror = MPI_SUCCESS;
}
void mpi_null_delete_fn_(int*, int*, void*, void*, int* ierror) { *ierror = MPI_SUCCESS; }

// A program that was built with MPICH's mpi_f08 has these names for them.
#define TOCSIN_MPICH_CALLBACKS(owner)                                                          \
  TOCSIN_FORTRAN_ALIAS(__mpi_f08_callbacks_MOD_mpi_##owner##_dup_fn, mpi_comm_dup_fn_);        \
  TOCSIN_FORTRAN_ALIAS(__mpi_f08_callbacks_MOD_mpi_##owner##_null_copy_fn, mpi_null_copy_fn_); \
  TOCSIN_FORTRAN_ALIAS(__mpi_f08_callbacks_MOD_mpi_##owner##_null_delete_fn, mpi_null_delete_fn_)
TOCSIN_MPICH_CALLBACKS(comm);
TOCSIN_MPICH_CALLBACKS(type);
TOCSIN_MPICH_CALLBACKS(win);

TOCSIN_FORTRAN_ALIAS(mpi_type_dup_fn_, mpi_comm_dup_fn_);
TOCSIN_FORTRAN_ALIAS(mpi_win_dup_fn_, mpi_comm_dup_fn_);
TOCSIN_FORTRAN_ALIAS(mpi_comm_null_copy_fn_, mpi_null_copy_fn_);
TOCSIN_FORTRAN_ALIAS(mpi_type_null_copy_fn_, mpi_null_copy_fn_);
TOCSIN_FORTRAN_ALIAS(mpi_win_null_copy_fn_, mpi_null_copy_fn_);
TOCSIN_FORTRAN_ALIAS(mpi_comm_null_delete_fn_, mpi_null_delete_fn_);
TOCSIN_FORTRAN_ALIAS(mpi_type_null_delete_fn_, mpi_null_delete_fn_);
TOCSIN_FORTRAN_ALIAS(mpi_win_null_delete_fn_, mpi_null_delete_fn_);
}
