/* The ranks take turns to add one to a counter in a file, until GATES/stop exists. Usage: counter
 * GATES */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  char gate[4096];
  int rank, size, stop = 0;
  long step = 0, count = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int counter = open("counter", O_RDWR | O_CREAT, 0644);
  sprintf(gate, "%s/stop", argv[1]);
  while (!stop) {
    if (++step % size == rank) pread(counter, &count, 8, 0), count++, pwrite(counter, &count, 8, 0);
    usleep(5000);
    stop = access(gate, F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  pread(counter, &count, 8, 0);
  if (rank == 0)
    printf("%s: %ld steps, and the counter says %ld\n", count == step ? "right" : "WRONG", step,
           count);
  return MPI_Finalize();
}
