// The ranks always share a file without a name, but never the same one for long.
#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>

int main(void) {
  MPI_Init(NULL, NULL);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int old = -1, stops = 0; !stops; usleep(50000)) {
    const int file = open("scratch", O_WRONLY | O_CREAT, 0644);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) unlink("scratch");
    stops = access("stop", F_OK) == 0;
    MPI_Bcast(&stops, 1, MPI_INT, 0, MPI_COMM_WORLD);
    close(old);
    old = file;
  }
  return MPI_Finalize();
}
