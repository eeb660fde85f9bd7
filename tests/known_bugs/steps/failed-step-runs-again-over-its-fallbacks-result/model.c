/* Clears its old result, and sums for about six seconds. With a second argument it gives up at
 * once. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) remove(argv[1]);
  MPI_Barrier(MPI_COMM_WORLD);
  if (argc > 2) MPI_Abort(MPI_COMM_WORLD, 3);
  for (int step = 0; step < 60; step++) {
    int sum = step;
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) {
      FILE* file = fopen(argv[1], "a");
      fprintf(file, "%d %d\n", step, sum);
      fclose(file);
    }
    usleep(100000);
  }
  return MPI_Finalize();
}
