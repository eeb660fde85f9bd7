! Built with -ffpe-trap=inexact. It computes nothing itself.
program traps_inexact
  use ieee_exceptions
  use mpi
  implicit none
  double precision :: time
  integer :: copy, error, round
  logical :: still_traps

  call MPI_Init(error)
  time = MPI_Wtime()
  time = MPI_Wtick()
  do round = 1, 100
    call MPI_Comm_dup(MPI_COMM_WORLD, copy, error)
    call MPI_Barrier(copy, error)
  end do
  call MPI_Finalize(error)
  call ieee_get_halting_mode(ieee_inexact, still_traps)
  print '(l1)', still_traps
end program
