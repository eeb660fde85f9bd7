// Every rank keeps `log` open. Once the file `go` is there, rank 0 removes it and writes the
// result, and the job waits for `end`.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  int rank;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  FILE* log = fopen("log", "a");
  for (int line = 0; line < 10000; ++line) fprintf(log, "rank %d, line %d\n", rank, line);
  fflush(log);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    puts("running"), fflush(stdout);
    while (access("go", F_OK) != 0) usleep(10000);
    unlink("log");
    FILE* file = fopen("result", "w");
    fputs("42\n", file), fclose(file);
    puts("written"), fflush(stdout);
    while (access("end", F_OK) != 0) usleep(10000);
  }
  return MPI_Finalize();
}
