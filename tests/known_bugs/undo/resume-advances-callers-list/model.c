#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char** words) {
  MPI_Init(&count, &words);
  dprintf(STDOUT_FILENO, "ready\n");
  while (access("go", F_OK) != 0) usleep(10000);
  return MPI_Finalize();
}
