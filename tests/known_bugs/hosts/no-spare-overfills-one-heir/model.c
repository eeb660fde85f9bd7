/* Holds argv[2] bytes that do not compress, and takes steps until the file argv[1] exists. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

long* state;

int main(int argc, char** argv) {
  int rank, stop = 0, cells = atol(argv[2]) / sizeof(long);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  state = malloc(cells * sizeof(long));
  for (long i = 0, x = rank + 1; i < cells; i++)
    state[i] = x = (unsigned long)x * 6364136223846793005u + 1;
  for (int step = 0; !stop; step++) {
    stop = !access(argv[1], F_OK);
    MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
    if (!rank) printf("step %d\n", step), fflush(stdout);
    usleep(50000);
  }
  return MPI_Finalize();
}
