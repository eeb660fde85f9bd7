! Built with MPICH's mpi_f08. One receive fills the end of a row while another has the whole row.
program shared_section
  use mpi_f08
  implicit none
  integer, asynchronous :: field(2, 4) = 0
  type(MPI_Request) :: requests(2)
  integer, asynchronous :: first(2) = [1, 2]

  call MPI_Init()
  call MPI_Irecv(field(1, 3:), 2, MPI_INTEGER, 0, 2, MPI_COMM_SELF, requests(1))
  call MPI_Isend(first, 2, MPI_INTEGER, 0, 1, MPI_COMM_SELF, requests(2))
  call MPI_Sendrecv([3, 4], 2, MPI_INTEGER, 0, 2, field(1, :), 2, MPI_INTEGER, 0, 1, MPI_COMM_SELF, MPI_STATUS_IGNORE)
  call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE)
  print '(4i2)', field(1, :)
  call MPI_Finalize()
end program
