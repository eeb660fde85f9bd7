// Rank 0 prints and appends a record for each step, and keeps the last step in a restart file.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  int rank;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 300; ++step) {
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank != 0) continue;
    FILE* file = fopen("records", "a");
    fprintf(file, "%d\n", step), fclose(file);
    file = fopen("restart.new", "w");
    fprintf(file, "%d\n", step), fclose(file), rename("restart.new", "restart");
    printf("step %d\n", step), fflush(stdout);
    usleep(10000);
  }
  return MPI_Finalize();
}
