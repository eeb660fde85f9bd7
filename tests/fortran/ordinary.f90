! An ordinary model for `mpiexec --protect`. Rank 0 prints each step, adds a record to a file that it
! opens anew each time, and overwrites a direct-access file. It runs until the file `stop` exists.
program ordinary
  use mpi
  implicit none
  integer :: rank, ranks, error, step, total, unit, latest
  logical :: must_stop

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  if (rank == 0) open (newunit=latest, file='latest', access='direct', form='formatted', recl=9)

  step = 0
  do
    inquire (file='stop', exist=must_stop)
    call MPI_Bcast(must_stop, 1, MPI_LOGICAL, 0, MPI_COMM_WORLD, error)
    if (must_stop) exit
    step = step + 1
    call MPI_Allreduce(step, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
    if (rank /= 0) cycle
    print '(i0)', step
    open (newunit=unit, file='records', position='append')
    write (unit, '(i0)') total / ranks
    close (unit)
    write (latest, '(i9)', rec=1) step
  end do
  call MPI_Finalize(error)
end program
