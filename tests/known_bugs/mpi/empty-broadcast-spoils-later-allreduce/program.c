// Rank 2 gives a broadcast a count of 0, unless the argument is 1. Then all ranks add up 100
// numbers correctly.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  enum { count = 100 };
  int rank, size, word = 5, mine[count], sums[count];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int step = 0; step < 40; ++step) MPI_Barrier(MPI_COMM_WORLD);
  puts("ready");
  MPI_Bcast(&word, rank == 2 && atoi(argv[1]) == 0 ? 0 : 1, MPI_INT, 1, MPI_COMM_WORLD);
  for (int at = 0; at < count; ++at) mine[at] = rank + 1;
  MPI_Allreduce(mine, sums, count, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  const int right = size * (size + 1) / 2;
  if (sums[0] != right)
    printf("wrong: MPI_Allreduce succeeded at rank %d with the sum %d, not %d\n", rank, sums[0],
           right);
  fflush(stdout);
  MPI_Finalize();
  return 0;
}
