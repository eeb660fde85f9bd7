! Built with MPICH's mpi_f08. Some versions of gfortran leave the span out of this array's descriptor.
program reshaped
  use mpi_f08
  implicit none
  integer, allocatable, save :: field(:, :)
  integer :: values(4) = [1, 2, 3, 4], sums(4)

  call MPI_Init()
  field = reshape(values, [2, 2])
  call MPI_Allreduce(field, sums, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF)
  print '(4i2)', sums
  call MPI_Finalize()
end program
