#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (dlopen(argv[1], RTLD_NOW) == NULL) return 2;
  dprintf(STDOUT_FILENO, "ready\n");
  do {
    MPI_Barrier(MPI_COMM_WORLD);
  } while (usleep(10000) == 0 && access("../stop", F_OK) != 0);
  return MPI_Finalize();
}
