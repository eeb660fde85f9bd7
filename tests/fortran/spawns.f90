! Spawns itself by two commands. Each child prints its rank and its argument.
use mpi
implicit none
integer :: parent, children, rank, info, length, error
logical :: found
character(len=4096) :: commands(2)
character(len=8) :: arguments(2, 2), word

call MPI_Init(error)
call MPI_Comm_get_parent(parent, error)
if (parent == MPI_COMM_NULL) then
  call MPI_Info_create(info, error)
  call MPI_Info_set(info, 'key', 'first', error)
  length = len(word)
  call MPI_Info_get_string(info, 'key', length, word, found, error)
  if (.not. found .or. length /= 5) error stop 1
  call get_command_argument(0, commands(1))
  commands(2) = commands(1)
  arguments = reshape([character(len=8) :: word, 'second', ' ', ' '], [2, 2])
  call MPI_Comm_spawn_multiple(2, commands, arguments, [1, 1], [info, info], 0, MPI_COMM_WORLD, children, &
                               MPI_ERRCODES_IGNORE, error)
else
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call get_command_argument(1, word)
  print '(i0, 1x, a)', rank, trim(word)
end if
call MPI_Finalize(error)
end
