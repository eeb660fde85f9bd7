/* The ranks take turns to write a line to each of the inherited descriptors from 10 up, before and
 * after a wait. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, size, count = atoi(argv[1]);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int step = 0; step < 2; ++step) {
    for (int turn = 0; turn < size; ++turn) {
      for (int file = 0; turn == rank && file < count; ++file)
        if (dprintf(10 + file, "step %d rank %d\n", step, rank) < 0) MPI_Abort(MPI_COMM_WORLD, 3);
      MPI_Barrier(MPI_COMM_WORLD);
    }
    if (step == 0 && rank == 0) puts("ready"), fflush(stdout);
    for (int go = step; !go; usleep(10000)) {
      go = rank == 0 && access("go", F_OK) == 0;
      MPI_Bcast(&go, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
  }
  MPI_Finalize();
}
