// Each rank appends a record for each step to its own file. After step 100 it waits for the file
// `go`, and after 150 for `end`.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static void gate(const char* name) {
  MPI_Barrier(MPI_COMM_WORLD);
  printf("at %s\n", name), fflush(stdout);
  while (access(name, F_OK) != 0) usleep(10000);
}

int main(void) {
  int rank;
  char name[32];
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(name, "records.%d", rank);
  for (int step = 0; step < 200; ++step) {
    FILE* file = fopen(name, "a");
    fprintf(file, "%d\n", step), fclose(file);
    if (step == 100) gate("go");
    if (step == 150) gate("end");
  }
  return MPI_Finalize();
}
