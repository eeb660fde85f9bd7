! Built with MPICH's mpi_f08. With an argument, it sends a row by a datatype that reverses it.
program odd_sections
  use mpi_f08
  implicit none
  type(MPI_Request) :: request
  type(MPI_Datatype) :: reversed
  integer :: rank, row(4)
  integer, asynchronous :: grid(2, 4) = reshape([1, 0, 2, 0, 3, 0, 4, 0], [2, 4])

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  if (command_argument_count() > 0) then
    call MPI_Type_create_indexed_block(4, 1, [3, 2, 1, 0], MPI_INTEGER, reversed)
    call MPI_Type_commit(reversed)
    call MPI_Isend(grid(1, :), 1, reversed, rank, 0, MPI_COMM_WORLD, request)
    call MPI_Recv(row, 4, MPI_INTEGER, rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
    print '(4i2)', row
  else
    call fill_the_stack()
    call gather(rank)
  end if
  call MPI_Finalize()
end program

! The bounds of an array that was never allocated are whatever lay there.
subroutine fill_the_stack()
  integer(8), volatile :: filler(1000)
  do index = 1, size(filler)
    filler(index) = 7 * index
  end do
end subroutine

subroutine gather(rank)
  use mpi_f08
  integer :: rank
  integer, allocatable :: gathered(:, :)
  if (rank == 0) allocate (gathered(2, 2))
  call MPI_Gather([rank, rank], 2, MPI_INTEGER, gathered, 2, MPI_INTEGER, 0, MPI_COMM_WORLD)
  if (rank == 0) print '(4i2)', gathered
end subroutine
