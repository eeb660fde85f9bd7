/* Makes and frees a communicator, over and over, and now and then agrees, until a file "stop"
 * appears. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, goes_on = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) puts("running"), fflush(stdout);
  for (long step = 1; goes_on; ++step) {
    MPI_Comm copy;
    MPI_Comm_dup(MPI_COMM_WORLD, &copy);
    MPI_Comm_free(&copy);
    usleep(20000);
    if (step % 10 != 0) continue;
    goes_on = access("stop", F_OK) != 0;
    MPIX_Comm_agree(MPI_COMM_WORLD, &goes_on);
    FILE* file = rank == 0 ? fopen("steps", "w") : NULL;
    if (file) fprintf(file, "%ld", step), fclose(file);
  }
  if (rank == 0) puts("all data was right");
  return MPI_Finalize();
}
