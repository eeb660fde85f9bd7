! Built with MPICH's mpi_f08, whose calls take array sections as they are.
program array_sections
  use mpi_f08
  implicit none
  type(MPI_Request) :: requests(2)
  type(MPI_Comm) :: comm
  integer :: rank, ranks, left, index
  integer, asynchronous :: grid(4, 6), expected(4, 6)

  call MPI_Init()
  call MPI_Comm_dup(MPI_COMM_WORLD, comm)
  if (comm == MPI_COMM_WORLD .or. .not. comm /= MPI_COMM_NULL) error stop 1
  call MPI_Comm_rank(comm, rank)
  call MPI_Comm_size(comm, ranks)
  left = modulo(rank - 1, ranks)
  grid = reshape([(100 * rank + index, index=1, 24)], [4, 6])
  expected = grid

  call MPI_Irecv(grid(1, :), 5, MPI_INTEGER, left, 0, comm, requests(1))
  call MPI_Isend(grid(4, 6:1:-1), 5, MPI_INTEGER, modulo(rank + 1, ranks), 0, comm, requests(2))
  call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE)
  expected(1, 1:5) = expected(4, 6:2:-1) + 100 * (left - rank)

  call MPI_Allreduce(MPI_IN_PLACE, grid(2:3, ::2), 6, MPI_INTEGER, MPI_MAX, comm)
  expected(2:3, ::2) = expected(2:3, ::2) + 100 * (ranks - 1 - rank)
  if (any(grid /= expected)) error stop 2

  call MPI_Sendrecv(rank, 1, MPI_INTEGER, rank, 0, index, 1, MPI_INTEGER, rank, 0, comm, MPI_STATUS_IGNORE)
  if (index /= rank .or. MPI_STATUS_IGNORE%MPI_SOURCE /= 0) error stop 3
  call MPI_Finalize()
  print '(a)', 'passed'
end program
