/* lines: each rank prints 300 lines. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char** words) {
  int rank;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int row = 0; row < 300; ++row)
    printf("%d %d\n", rank, row), fflush(stdout), usleep(500), MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
