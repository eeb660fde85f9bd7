/* The root has nothing of its own to add, and so gives a sendcount of 0. The control gives 1. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  int rank = 0;
  int all[4] = {-1, -1, -1, -1};
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const int mine = 100 + rank;
  const int count = rank == 0 ? atoi(argv[1]) : 1;
  if (rank == 0) printf("ready\n");
  const int error = MPI_Gather(&mine, count, MPI_INT, all, 1, MPI_INT, 0, MPI_COMM_WORLD);
  if (rank == 0 && error == MPI_SUCCESS) printf("success: %d %d %d\n", all[1], all[2], all[3]);
  MPI_Finalize();
  return 0;
}
