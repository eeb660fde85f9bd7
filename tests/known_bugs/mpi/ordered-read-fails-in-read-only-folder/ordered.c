#include <mpi.h>
#include <stdio.h>

int main(void) {
  MPI_File file;
  char letter = '?';
  MPI_Init(NULL, NULL);
  if (MPI_File_open(MPI_COMM_WORLD, "inputs/mesh", MPI_MODE_RDONLY, MPI_INFO_NULL, &file)) return 2;
  int error = MPI_File_read_ordered(file, &letter, 1, MPI_CHAR, MPI_STATUS_IGNORE);
  printf("%c error %d\n", letter, error);
  MPI_File_close(&file);
  return MPI_Finalize();
}
