// After a correct reduction, rank 1 gives a count that is one too small, unless the argument is 1.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  enum { count = 3000 };
  static int mine[count], sums[count];
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int at = 0; at < count; ++at) mine[at] = 1000;
  for (int step = 0; step < 100; ++step)
    MPI_Reduce(mine, sums, count, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  puts("ready");
  for (int at = 0; at < count; ++at) mine[at] = 1;
  MPI_Reduce(mine, sums, count - (rank == 1 && atoi(argv[1]) == 0), MPI_INT, MPI_SUM, 0,
             MPI_COMM_WORLD);
  // The last sum may count rank 1's item or not.
  const int last = sums[count - 1];
  if (rank == 0 && last != size && last != size - 1)
    printf("wrong: MPI_Reduce succeeded, and %d ones added up to %d\n", size, last);
  fflush(stdout);
  MPI_Finalize();
  return 0;
}
