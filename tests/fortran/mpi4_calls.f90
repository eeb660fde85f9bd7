! Large counts, a persistent collective, a session and a string of MPI 4, through mpi_f08.
use mpi_f08
implicit none
type(MPI_Session) :: session
type(MPI_Group) :: group
type(MPI_Comm) :: comm
type(MPI_Request) :: request
integer, volatile :: total
integer :: ranks, length
integer(MPI_COUNT_KIND) :: one = 1, size
character(len=40) :: name

call MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, session)
length = len(name)
call MPI_Session_get_nth_pset(session, MPI_INFO_NULL, 0, length, name)
if (name /= 'mpi://WORLD' .or. length /= 11) error stop 1
call MPI_Group_from_session_pset(session, name, group)
call MPI_Comm_create_from_group(group, 'tag', MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, comm)
call MPI_Comm_size(comm, ranks)
call MPI_Type_size(MPI_INTEGER, size)
call MPI_Allreduce_init(MPI_IN_PLACE, total, one, MPI_INTEGER, MPI_SUM, comm, MPI_INFO_NULL, request)
total = 1
call MPI_Start(request)
call MPI_Wait(request, MPI_STATUS_IGNORE)
if (total /= ranks .or. size /= 4) error stop 2
call MPI_Session_finalize(session)
print '(a)', 'passed'
end
