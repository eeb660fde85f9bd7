// Every rank has room for two numbers, unless the argument is 1, and the root scatters one to each.
// The root then broadcasts another number.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  int rank, all[] = {0, 1, 2}, mine[] = {-1, -1}, news = 999;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  puts("ready");
  const int error =
      MPI_Scatter(all, 1, MPI_INT, mine, atoi(argv[1]) == 0 ? 2 : 1, MPI_INT, 0, MPI_COMM_WORLD);
  if (error == MPI_SUCCESS && mine[0] != rank)
    printf("wrong: MPI_Scatter succeeded at rank %d with %d, which the next MPI_Bcast sent\n", rank,
           mine[0]);
  fflush(stdout);
  MPI_Bcast(&news, 1, MPI_INT, 0, MPI_COMM_WORLD);
  MPI_Finalize();
  return error != MPI_SUCCESS;
}
