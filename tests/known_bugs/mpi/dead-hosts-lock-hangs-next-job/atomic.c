// Usage: atomic MIB. The last rank writes that much in atomic mode.
#include <mpi.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  int rank, size, bytes = atoi(argv[1]) << 20;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, 1);
  if (rank == size - 1)
    MPI_File_write_at(file, 0, calloc(1, bytes), bytes, MPI_BYTE, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  MPI_Finalize();
}
