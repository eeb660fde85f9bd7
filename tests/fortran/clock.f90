program clock
  implicit none
  include 'mpif.h'
  integer :: error
  real(kind=8) :: began
  call MPI_Init(error)
  began = MPI_Wtime()
  call sleep(1)
  if (MPI_Wtime() - began > 0.9 .and. MPI_Wtick() > 0 .and. MPI_Wtick() < 1) print '(a)', 'passed'
  call MPI_Finalize(error)
end program
