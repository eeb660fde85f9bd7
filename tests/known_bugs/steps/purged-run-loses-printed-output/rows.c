// Prints ten rows, and writes them to a file. It waits after the fifth.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static void gate(const char* name) {
  fclose(fopen("gates/waiting", "w"));
  for (int is_open = 0; !is_open; usleep(10000)) {
    is_open = access(name, F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &is_open, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
}

int main(void) {
  MPI_Init(NULL, NULL);
  FILE* file = fopen("result", "w");
  for (int row = 0; row < 10; ++row) {
    if (row == 5) gate("gates/a");
    printf("row %d\n", row), fprintf(file, "row %d\n", row), fflush(NULL);
  }
  return MPI_Finalize();
}
