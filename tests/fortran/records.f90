! Writes as Fortran models do, until the file `stop` exists, or for as many steps as its argument says.
program records
  use mpi
  implicit none
  integer :: error, rank, step, steps, total, history, restart, scratch, series
  character(len=32) :: text, suffix
  logical :: stops

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  steps = -1
  call get_command_argument(1, text)
  if (text /= '') read (text, *) steps
  write (suffix, '(".", i0)') rank
  open (newunit=history, file='history'//suffix, status='replace')
  open (newunit=restart, file='restart'//suffix, access='direct', recl=8, status='new')
  open (newunit=scratch, status='scratch', form='unformatted')
  write (restart, rec=1) 0
  write (scratch) 0

  step = 0
  do
    inquire (file='stop', exist=stops)
    if (steps >= 0) stops = step == steps
    call MPI_Allreduce(MPI_IN_PLACE, stops, 1, MPI_LOGICAL, MPI_LOR, MPI_COMM_WORLD, error)
    if (stops) exit
    step = step + 1

    read (restart, rec=1) total
    write (restart, rec=1) total + 1
    flush (restart)
    write (history, *) 'tentative'
    backspace (history)
    write (history, *) step, total
    rewind (scratch)
    read (scratch) total
    rewind (scratch)
    write (scratch) total + 2
    open (newunit=series, file='series'//suffix, position='append')
    write (series, *) total
    close (series, status=merge('delete', 'keep  ', mod(step, 500) == 0))
    if (steps < 0) call pause_briefly()
  end do
  print '("finished rank=", i0, " steps=", i0)', rank, step
  call MPI_Finalize(error)

contains

  subroutine pause_briefly()
    interface
      subroutine usleep(microseconds) bind(c)
        integer(4), value :: microseconds
      end subroutine
    end interface
    call usleep(3000)
  end subroutine
end program
