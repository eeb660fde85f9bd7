#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int rank, *cell;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("messages work"), fflush(stdout);
  MPI_Win_allocate(sizeof *cell, sizeof *cell, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &window);
  MPI_Win_free(&window);
  MPI_Finalize();
  return 0;
}
