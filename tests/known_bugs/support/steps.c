/* steps MIB GATES: holds memory, and steps until GATES/stop exists. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, stop = 0, gates = open(argv[2], O_RDONLY);
  long words = atol(argv[1]) << 17;
  volatile long* held = malloc(words * 8);
  for (long i = 0; i < words; i++) held[i] = random() << 32 ^ random();
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  while (!stop) {
    stop = !faccessat(gates, "stop", F_OK, 0), usleep(20000);
    MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  if (rank == 0) puts("right");
  MPI_Finalize();
}
