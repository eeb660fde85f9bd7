! repair.c in Fortran: heat spreads along a rod, and the answer is the same whatever crashes.
!
!   mpifort repair_fortran.f90 -o repair_fortran
!   mpiexec -n 8 --local-nodes 4 ./repair_fortran        undisturbed
!   mpiexec -n 8 --local-nodes 4 ./repair_fortran 5      rank 5 is killed halfway
program repair_fortran
  use, intrinsic :: iso_c_binding, only: c_sizeof
  use, intrinsic :: iso_fortran_env, only: int64
  use mpi_f08
  use tocsin_recovery
  implicit none

  integer, parameter :: cells = 16, steps = 1000, checkpoint_every = 100
  double precision, target :: rod(0:cells + 1) = 0
  double precision :: heat
  type(MPI_Comm) :: comm
  character(len=16) :: argument
  integer :: rank, ranks, victim, error

  call MPI_Init()
  call get_command_argument(1, argument)
  read (argument, *, iostat=error) victim
  if (error /= 0) victim = -1

  error = tocsin_start(TOCSIN_REPAIR, '', comm%MPI_VAL)
  do
    call run(error)
    error = tocsin_recover(comm%MPI_VAL, error)
    if (error /= TOCSIN_AGAIN) exit
  end do

  if (rank == 0 .and. error == MPI_SUCCESS) print '(a, f0.9)', 'heat=', heat
  if (rank == 0 .and. error /= MPI_SUCCESS) print '(a)', tocsin_error_text()
  call MPI_Finalize()
  if (error /= MPI_SUCCESS) stop 1

contains

  ! Runs from the last checkpoint to the end, or to the first error.
  subroutine run(error)
    integer, intent(out) :: error
    integer(int64) :: step
    type(tocsin_status) :: status

    call MPI_Comm_rank(comm, rank)
    call MPI_Comm_size(comm, ranks)
    error = tocsin_get_status(status)
    ! With the size in the id, a checkpoint from another number of ranks is refused.
    error = tocsin_protect(shiftl(int(ranks, int64), 32) + rank, rod, c_sizeof(rod))
    error = tocsin_restore(comm%MPI_VAL, step)
    if (error /= MPI_SUCCESS) return
    if (step == TOCSIN_NO_VERSION) then
      step = 0
      rod(1:cells) = 100 * mod(rank, 2)
    end if
    if (status%role == TOCSIN_REPLACEMENT) print '(a, i0, a, i0)', 'rank ', rank, ' is back, at step ', step

    do while (step < steps)
      if (rank == victim .and. step == 550 .and. status%role == TOCSIN_ORIGINAL) call kill(getpid(), 9)
      call advance(error)
      if (error /= MPI_SUCCESS) return
      step = step + 1
      if (mod(step, int(checkpoint_every, int64)) == 0) error = tocsin_checkpoint(comm%MPI_VAL, step)
      if (error /= MPI_SUCCESS) return
    end do
    call MPI_Allreduce(sum(rod(1:cells)), heat, 1, MPI_DOUBLE_PRECISION, MPI_SUM, comm, error)
  end subroutine

  subroutine advance(error)
    integer, intent(out) :: error
    integer :: left, right

    left = merge(rank - 1, MPI_PROC_NULL, rank > 0)
    right = merge(rank + 1, MPI_PROC_NULL, rank < ranks - 1)
    call MPI_Sendrecv(rod(cells), 1, MPI_DOUBLE_PRECISION, right, 0, &
                      rod(0), 1, MPI_DOUBLE_PRECISION, left, 0, comm, MPI_STATUS_IGNORE, error)
    if (error /= MPI_SUCCESS) return
    call MPI_Sendrecv(rod(1), 1, MPI_DOUBLE_PRECISION, left, 0, &
                      rod(cells + 1), 1, MPI_DOUBLE_PRECISION, right, 0, comm, MPI_STATUS_IGNORE, error)
    if (error /= MPI_SUCCESS) return
    rod(1:cells) = rod(1:cells) + 0.25d0 * (rod(0:cells - 1) - 2 * rod(1:cells) + rod(2:cells + 1))
  end subroutine

end program
