#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  MPI_File file;
  MPI_Init(NULL, NULL);
  MPI_File_open(MPI_COMM_WORLD, "results/log", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                &file);
  puts("opened");
  fflush(stdout);
  while (access("gates/moved", F_OK) != 0) usleep(10000);
  if (MPI_File_write_shared(file, "a", 1, MPI_CHAR, MPI_STATUS_IGNORE) != MPI_SUCCESS)
    puts("refused");
  MPI_File_close(&file);
  return MPI_Finalize();
}
