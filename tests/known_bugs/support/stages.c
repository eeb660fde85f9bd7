// stages COUNT GATES COMMAND: for each N from 1 to COUNT, rank 0 runs the shell command with $N
// set, prints "stage N", and waits for the file GATES/N.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char** words) {
  int rank;
  char text[4096];
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int stage = 1; stage <= atoi(words[1]); ++stage) {
    snprintf(text, sizeof text, "N=%d; %s", stage, words[3]);
    if (rank == 0 && system(text) != 0) MPI_Abort(MPI_COMM_WORLD, 9);
    if (rank == 0) printf("stage %d\n", stage), fflush(stdout);
    snprintf(text, sizeof text, "%s/%d", words[2], stage);
    for (int is_open = 0; !is_open; usleep(10000)) {
      is_open = rank == 0 && access(text, F_OK) == 0;
      MPI_Bcast(&is_open, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
  }
  return MPI_Finalize();
}
