// Rank 0 reads 0, 1, 2 and so on from standard input, a byte at a time, and aborts at any other
// number. At the end of the input, the ranks wait for a file named `stop`.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  setvbuf(stdin, NULL, _IONBF, 0);
  long count = 0;
  for (long number = 0; rank == 0 && scanf("%ld", &number) == 1; ++count) {
    if (number != count) MPI_Abort(MPI_COMM_WORLD, 99);
    printf("read %ld\n", number);
    fflush(stdout);
    // So that a checkpoint can be taken with part of the input read.
    while (number == 99 && access("go", F_OK) != 0) usleep(1000);
  }
  while (access("stop", F_OK) != 0) usleep(1000);
  MPI_Bcast(&count, 1, MPI_LONG, 0, MPI_COMM_WORLD);
  MPI_Finalize();
  printf("passed rank=%d\nfinished steps=%ld\n", rank, count);
  return 0;
}
