// The root, rank 2, scatters blocks that are twice as long as the others expect, unless the
// argument is 1.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  enum { count = 2048, root = 2 };
  static int all[4 * 2 * count], mine[2 * count];
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  puts("ready");
  const int length = rank == root && atoi(argv[1]) == 0 ? 2 * count : count;
  for (int at = 0; at < 4 * length; ++at) all[at] = at / length;
  const int error = MPI_Scatter(all, length, MPI_INT, mine, length, MPI_INT, root, MPI_COMM_WORLD);
  if (error == MPI_SUCCESS && mine[0] != rank)
    printf("wrong: MPI_Scatter succeeded at rank %d with data that was meant for rank %d\n", rank,
           mine[0]);
  fflush(stdout);
  MPI_Finalize();
  return error != MPI_SUCCESS;
}
