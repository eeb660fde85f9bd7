/* Stops its work early once 8 s have passed by MPI_Wtime, as a solver with a limit of its own does.
 */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const double began = MPI_Wtime();
  puts("begun");
  fflush(stdout);
  while (access("../go", F_OK) != 0) usleep(10000);
  puts(MPI_Wtime() - began < 8 ? "finished" : "out of time");
  return MPI_Finalize();
}
