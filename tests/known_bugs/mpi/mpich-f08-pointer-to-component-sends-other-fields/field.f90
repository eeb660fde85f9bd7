! Sums one field of an allocated array of records, through a dummy argument that is a pointer.
program field
  use mpi_f08
  implicit none
  type cell
    integer :: x, y
  end type
  type(cell), allocatable, target :: cells(:)
  integer, target :: plain(4) = [1, 2, 3, 4]
  integer, pointer :: view(:)

  call MPI_Init()
  allocate (cells(4))
  cells%x = plain
  cells%y = -plain
  view => cells%x
  if (command_argument_count() > 0) view => plain
  call add_up(view)
  print '(*(i0, :, " "))', view, cells%y
  call MPI_Finalize()
contains
  subroutine add_up(values)
    integer, pointer :: values(:)
    call MPI_Allreduce(MPI_IN_PLACE, values, size(values), MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD)
  end subroutine
end program
