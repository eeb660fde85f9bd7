#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void wait_at(const char* gate) {
  MPI_Barrier(MPI_COMM_WORLD);
  dprintf(STDOUT_FILENO, "at %s\n", gate);
  while (access(gate, F_OK) != 0) usleep(10000);
}

int main(void) {
  int rank = 0;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int log = rank == 1 ? open("mounted/log", O_WRONLY | O_CREAT | O_APPEND, 0644) : -1;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0 && system("cd mounted && mv log log.1 && echo new > log") != 0) abort();
  wait_at("first");
  if (rank == 1) dprintf(log, "once\n");
  wait_at("second");
  return MPI_Finalize();
}
