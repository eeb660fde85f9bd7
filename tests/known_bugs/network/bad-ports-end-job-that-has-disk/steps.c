// Takes steps of 10 ms until the file `stop` exists.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  MPI_Init(NULL, NULL);
  for (int stops = 0; !stops; usleep(10000)) {
    stops = access("stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    puts("step"), fflush(stdout);
  }
  return MPI_Finalize();
}
