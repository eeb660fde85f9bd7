/* Rank 1 sends rank 0 one short message. Rank 0 then writes a file, for which rank 1 waits outside
 * MPI. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  static char message[4096];
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    puts("running"), fflush(stdout);
    MPI_Recv(message, sizeof message, MPI_CHAR, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    fclose(fopen("result", "w"));
  } else {
    while (access("go", F_OK) != 0) usleep(1000);
    MPI_Send(message, sizeof message, MPI_CHAR, 0, 0, MPI_COMM_WORLD);
    puts("sent"), fflush(stdout);
    while (access("result", F_OK) != 0) usleep(10000);
  }
  return MPI_Finalize();
}
