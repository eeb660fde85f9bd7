subroutine add_up(total) bind(C)
  use mpi
  real(8) :: total
  integer :: error
  call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, error)
end
