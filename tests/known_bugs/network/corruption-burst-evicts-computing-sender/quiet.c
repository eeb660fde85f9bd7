/* Rank 1 sends one short message after a file "go" appears, polls for a second, and then computes
 * for SECONDS without calling MPI. Rank 0 waits for that message. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  static char message[8192];
  int rank, flag;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank < 2)
    MPI_Sendrecv_replace(&flag, 1, MPI_INT, 1 - rank, 0, 1 - rank, 0, MPI_COMM_WORLD,
                         MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    puts("running"), fflush(stdout);
    MPI_Recv(message, sizeof message, MPI_CHAR, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (size_t i = 0; i < sizeof message; ++i) {
      if (message[i] != 'x') puts("WRONG data"), fflush(stdout), MPI_Abort(MPI_COMM_WORLD, 3);
    }
  } else if (rank == 1) {
    while (access("go", F_OK) != 0) usleep(1000);
    memset(message, 'x', sizeof message);
    MPI_Send(message, sizeof message, MPI_CHAR, 0, 0, MPI_COMM_WORLD);
    for (double end = MPI_Wtime() + 1; MPI_Wtime() < end; usleep(200))
      MPI_Iprobe(0, 9, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
    puts("computing"), fflush(stdout);
    sleep(atoi(argv[1]));
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("all data was right");
  return MPI_Finalize();
}
