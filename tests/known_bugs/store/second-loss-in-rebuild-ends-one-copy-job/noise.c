// noise MIB: rewrites that much memory at each step, and checks every word. It ends once gates/stop
// exists.
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static uint64_t word(uint64_t rank, uint64_t step, uint64_t index) {
  uint64_t x = (index + (step << 32) + (rank << 56)) * 0x9e3779b97f4a7c15u;
  x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9u;
  return x ^ x >> 32;
}

int main(int count, char** arguments) {
  int rank, stop = 0;
  size_t size = (size_t)atoi(arguments[1]) << 17;
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  uint64_t* data = malloc(8 * size);
  for (size_t i = 0; i < size; ++i) data[i] = word(rank, 0, i);
  for (uint64_t step = 1; !stop; ++step) {
    for (size_t i = 0; i < size; ++i) {
      if (data[i] != word(rank, step - 1, i)) return puts("WRONG"), MPI_Abort(MPI_COMM_WORLD, 3);
      data[i] = word(rank, step, i);
    }
    stop = access("gates/stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (rank == 0) printf("step %d\n", (int)step), fflush(stdout);
    usleep(300000);
  }
  if (rank == 0) puts("all is right");
  return MPI_Finalize();
}
