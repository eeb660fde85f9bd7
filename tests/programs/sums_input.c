/* Rank 0 sums its standard input. Before the 100th number it waits for the file marks/go. It opens
 * /dev/stdin for writing too, as gfortran does, if it is told how many numbers to read.
 * Usage: sums_input [COUNT] */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    FILE* input = argc > 1 ? fopen("/dev/stdin", "r+") : stdin;
    const long count = argc > 1 ? atol(argv[1]) : -1;
    long sum = 0;
    for (long read = 0, number = 0; read != count && fscanf(input, "%ld", &number) == 1; ++read) {
      sum += number;
      if (read != 99) continue;
      puts("waiting");
      fflush(stdout);
      while (access("marks/go", F_OK) != 0) usleep(1000);
    }
    printf("sum %ld\n", sum);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  return 0;
}
