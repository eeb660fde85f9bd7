! Built with MPICH's mpi_f08. Passes sections with gaps to MPI_Isendrecv, and to MPI_Isend with a large count.
program exchanged_sections
  use mpi_f08
  implicit none
  integer, asynchronous :: sent(4) = [1, 2, 3, 4], got(4) = 0
  type(MPI_Request) :: requests(2)

  call MPI_Init()
  call MPI_Isendrecv(sent(1::2), 2, MPI_INTEGER, 0, 0, got(2::2), 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(1))
  call MPI_Wait(requests(1), MPI_STATUS_IGNORE)
  print '(4i2)', got
  call MPI_Isend(sent(2::2), 2_MPI_COUNT_KIND, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(1))
  call MPI_Irecv(got(1::2), 2_MPI_COUNT_KIND, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(2))
  call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE)
  print '(4i2)', got
  call MPI_Finalize()
end program
