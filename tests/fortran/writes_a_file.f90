! Each rank writes its rank in its turn, and reads its neighbour's.
program writes_a_file
  use mpi_f08
  implicit none
  type(MPI_File) :: file
  type(MPI_Status) :: status
  integer :: rank, ranks, found, error
  integer(kind=MPI_OFFSET_KIND) :: size

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  call MPI_File_open(MPI_COMM_WORLD, 'missing', MPI_MODE_RDONLY, MPI_INFO_NULL, file, error)
  if (error /= MPI_ERR_NO_SUCH_FILE .or. file /= MPI_FILE_NULL) error stop 1
  call MPI_File_open(MPI_COMM_WORLD, ' data  ', MPI_MODE_CREATE + MPI_MODE_RDWR, MPI_INFO_NULL, file)
  if (file%MPI_VAL <= 0) error stop 3
  call MPI_File_set_view(file, 0_MPI_OFFSET_KIND, MPI_INTEGER, MPI_INTEGER, 'external32', MPI_INFO_NULL)
  call MPI_File_write_ordered(file, rank, 1, MPI_INTEGER, MPI_STATUS_IGNORE)
  call MPI_File_sync(file)
  call MPI_File_get_size(file, size)
  call MPI_File_read_at(file, int(mod(rank + 1, ranks), MPI_OFFSET_KIND), found, 1, MPI_INTEGER, status)
  call MPI_File_close(file)
  if (size /= 4 * ranks .or. found /= mod(rank + 1, ranks) .or. file /= MPI_FILE_NULL) error stop 2
  call MPI_Finalize()
end program
