/* The last rank prints LINES numbered lines, and the first half of one more. It prints the second
 * half once the file marks/go exists. Usage: printer LINES */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank = 0;
  int size = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (rank == size - 1) {
    for (int line = 0; line < atoi(argv[1]); ++line) printf("line %d of the results\n", line);
    printf("energy = ");
    fflush(stdout);
    FILE* mark = fopen("marks/printed", "w");
    if (mark != NULL) fclose(mark);
    while (access("marks/go", F_OK) != 0) usleep(1000);
    puts("42");
  }
  MPI_Finalize();
  return 0;
}
