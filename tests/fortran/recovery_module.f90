! The two procedures of tocsin_recovery that convert strings, and what may be protected.
program recovery_module
  use, intrinsic :: iso_c_binding
  use mpi
  use tocsin_recovery
  implicit none
  integer, target :: state = 7
  real(8), target :: field(0:5, 0:5) = 0
  integer :: comm, error, bytes
  integer(c_int64_t) :: version
  character(len=40) :: folder = 'a folder'

  call MPI_Init(error)
  call MPI_Sizeof(1d0, bytes, error)
  if (bytes /= 8) stop 1
  if (tocsin_start(0, folder, comm) /= TOCSIN_ERR_USAGE) stop 2
  if (index(tocsin_error_text(), 'TOCSIN_REPAIR') == 0) stop 3
  if (tocsin_start(TOCSIN_REPAIR, folder, comm) /= MPI_SUCCESS) stop 4
  if (tocsin_protect(1_c_int64_t, state, c_sizeof(state)) /= MPI_SUCCESS) stop 5
  if (tocsin_protect(2_c_int64_t, field(1:4, 1:4), 128_c_size_t) /= TOCSIN_ERR_USAGE) stop 9
  if (tocsin_protect(2_c_int64_t, field(:, 1:4), 192_c_size_t) /= MPI_SUCCESS) stop 10
  if (tocsin_protect(3_c_int64_t, field(0, 5), 48_c_size_t) /= MPI_SUCCESS) stop 11
  if (tocsin_restore(comm, version) /= MPI_SUCCESS) stop 6
  if (tocsin_checkpoint(comm, 1_c_int64_t) /= MPI_SUCCESS) stop 7
  if (tocsin_wait(comm, TOCSIN_ON_DISK) /= MPI_SUCCESS) stop 8
  if (tocsin_restore(comm, version) /= MPI_SUCCESS .or. version /= 1) stop 12
  call MPI_Finalize(error)
  print '(a)', 'passed'
end program
