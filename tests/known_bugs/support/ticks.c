// ticks GATE: each rank appends a line to steps.RANK at each of 600 steps, slowly until the file
// GATE exists.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char** words) {
  int rank, sum;
  char name[32];
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(name, "steps.%d", rank);
  FILE* file = fopen(name, "w");
  for (int step = 0; step < 600; ++step) {
    MPI_Allreduce(&step, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    fprintf(file, "%d %d\n", step, sum), fflush(file);
    if (access(words[1], F_OK) != 0) usleep(200000);
  }
  return MPI_Finalize();
}
