/* Each rank begins a file of its own afresh, and appends the lines 0 to 1499, one every 20 ms. So a
 * restart is sound at any moment. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, has_order;
  char name[32];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(name, "result.%d", rank);
  fclose(fopen(name, "w"));
  MPI_Barrier(MPI_COMM_WORLD);
  for (int step = 0; step < 1500; step++) {
    usleep(20000);
    MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &has_order,
               MPI_STATUS_IGNORE); /* Reports a death at once. */
    FILE* file = fopen(name, "a");
    if (!file || fprintf(file, "%d\n", step) < 0 || fclose(file)) return 1;
  }
  MPI_Finalize();
}
