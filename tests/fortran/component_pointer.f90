! Built with MPICH's mpi_f08. Sums one field of an array of records, through a dummy argument that is a pointer.
! With an argument it does so on the heap too.
! Then sends an array whose span some versions of gfortran leave as the stack had it: the size of a record.
program field
  use mpi_f08
  implicit none
  type cell
    integer :: x, y
  end type
  type(cell), target, save :: static(4)
  type(cell), target, allocatable :: allocated(:)
  integer :: plain(4) = [1, 2, 3, 4]

  call MPI_Init()
  call use_cells(static)
  call use_the_stack()
  if (command_argument_count() > 0) then
    allocate (allocated(4))
    call use_cells(allocated)
  end if
  call fill_the_stack()
  call use_reshaped()
  call MPI_Finalize()
contains
  recursive subroutine use_the_stack()
    type(cell), target :: automatic(4)
    call use_cells(automatic)
  end subroutine

  subroutine use_cells(cells)
    type(cell), target :: cells(4)
    integer, pointer :: view(:)
    cells%x = plain
    cells%y = -plain
    view => cells%x
    call add_up(view)
    print '(*(i0, :, " "))', cells%x, cells%y
  end subroutine

  subroutine add_up(values)
    integer, pointer :: values(:)
    call MPI_Allreduce(MPI_IN_PLACE, values, size(values), MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD)
  end subroutine

  recursive subroutine fill_the_stack()
    integer(8), volatile :: filler(1000)
    filler = 8
  end subroutine

  recursive subroutine use_reshaped()
    integer, allocatable :: square(:, :)
    square = reshape(plain, [2, 2])
    call MPI_Allreduce(MPI_IN_PLACE, square, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD)
    print '(*(i0, :, " "))', square, -plain
  end subroutine
end program
