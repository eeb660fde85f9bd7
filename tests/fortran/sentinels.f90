! Uses the sentinel that its argument names, and prints T if that was recognized.
program sentinels
  use mpi
  implicit none
  character(20) :: sentinel
  integer :: error, requests(8), graph, sources, targets, absolute
  integer, save, volatile :: sent = 7, received(4), status(MPI_STATUS_SIZE), statuses(MPI_STATUS_SIZE, 8)
  integer(MPI_ADDRESS_KIND) :: address(1)
  logical :: is_weighted

  call get_command_argument(1, sentinel)
  call MPI_Init(error)
  select case (sentinel)
  case ('MPI_STATUSES_IGNORE')
    requests = MPI_REQUEST_NULL
    call MPI_Waitall(8, requests, MPI_STATUSES_IGNORE, error)
    print '(l1)', all(MPI_STATUSES_IGNORE == 0)
  case ('statuses')  ! No sentinel, but an array that holds zeros as one does.
    requests = MPI_REQUEST_NULL
    call MPI_Waitall(8, requests, statuses, error)
    print '(l1)', all(statuses(MPI_TAG, :) == MPI_ANY_TAG)
  case ('MPI_UNWEIGHTED')
    call MPI_Dist_graph_create_adjacent(MPI_COMM_SELF, 1, [0], MPI_UNWEIGHTED, 1, [0], MPI_UNWEIGHTED, &
                                        MPI_INFO_NULL, .false., graph, error)
    call MPI_Dist_graph_neighbors_count(graph, sources, targets, is_weighted, error)
    print '(l1)', .not. is_weighted
  case ('MPI_BOTTOM')
    call MPI_Get_address(sent, address(1), error)
    call MPI_Type_create_hindexed(1, [1], address, MPI_INTEGER, absolute, error)
    call MPI_Type_commit(absolute, error)
    call MPI_Sendrecv(MPI_BOTTOM, 1, absolute, 0, 0, received, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, status, error)
    print '(l1)', received(1) == 7
  case ('MPI_IN_PLACE')  ! After a call that may have written a status into its common block.
    call MPI_Sendrecv(sent, 1, MPI_INTEGER, 0, 1, received, 1, MPI_INTEGER, 0, 1, MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
    call MPI_Allreduce(MPI_IN_PLACE, received, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    print '(l1)', received(1) == 7
  case default
    call MPI_Sendrecv(sent, 1, MPI_INTEGER, 0, 0, received, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, status, error)
    print '(l1)', received(1) == 7
  end select
  call MPI_Finalize(error)
end program
