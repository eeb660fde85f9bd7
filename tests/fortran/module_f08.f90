! `use mpi_f08`: typed handles, no ierror, shared memory, and a crash. The last rank dies.
program module_f08
  use, intrinsic :: iso_c_binding, only: c_f_pointer
  use mpi_f08
  implicit none
  type(MPI_Comm) :: comm, survivors, node
  type(MPI_Status) :: status
  type(MPI_Win) :: window
  type(c_ptr) :: base
  integer, pointer :: shared(:)
  integer(kind=MPI_ADDRESS_KIND) :: value
  integer :: error, kind, rank, ranks, flags, total
  logical :: found
  interface
    subroutine raise(signal) bind(C)
      integer, value :: signal
    end subroutine
  end interface

  call MPI_Init()
  call MPI_Comm_dup(MPI_COMM_WORLD, comm)
  if (comm == MPI_COMM_WORLD .or. .not. comm /= MPI_COMM_NULL) stop 1
  call MPI_Comm_rank(comm, rank)
  call MPI_Comm_size(comm, ranks)
  call MPI_Sendrecv(rank, 1, MPI_INTEGER, rank, 3, total, 1, MPI_INTEGER, rank, 3, comm, status)
  if (status%MPI_SOURCE /= rank .or. status%MPI_TAG /= 3) stop 2
  call MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_FT, value, found)
  if (.not. found .or. value /= 1) stop 3

  call MPI_Comm_split_type(comm, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, node)
  call MPI_Win_allocate_shared(40_MPI_ADDRESS_KIND, 4, MPI_INFO_NULL, node, base, window)
  call c_f_pointer(base, shared, [10])
  shared = rank
  call MPI_Win_get_attr(window, MPI_WIN_SIZE, value, found)
  if (value /= 40) stop 4
  call MPI_Win_free(window)

  call MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN)
  flags = 1
  call MPIX_Comm_agree(comm, flags)
  if (rank == ranks - 1) call raise(9)
  call MPI_Barrier(comm, error)
  call MPI_Error_class(error, kind)
  if (kind /= MPIX_ERR_PROC_FAILED .and. kind /= MPIX_ERR_REVOKED) stop 5
  call MPIX_Comm_revoke(comm)
  call MPIX_Comm_shrink(comm, survivors)
  call MPI_Allreduce(1, total, 1, MPI_INTEGER, MPI_SUM, survivors)
  if (total /= ranks - 1) stop 6

  call MPI_Finalize()
  print '(a)', 'passed'
end program
