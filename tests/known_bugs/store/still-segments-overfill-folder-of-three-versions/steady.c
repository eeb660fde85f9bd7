// steady STILL CHANGING, in MiB: the first part never changes, and the second does at each step. It
// checks every word.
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
  size_t still = (size_t)atoi(arguments[1]) << 17,
         size = still + ((size_t)atoi(arguments[2]) << 17);
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  uint64_t* data = malloc(8 * size);
  for (size_t i = 0; i < size; ++i) data[i] = word(rank, 0, i);
  for (uint64_t step = 1; !stop; ++step) {
    stop = access("gates/stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    for (size_t i = stop ? 0 : still; i < size; ++i) {
      if (data[i] != word(rank, i < still ? 0 : step - 1, i))
        return puts("WRONG"), MPI_Abort(MPI_COMM_WORLD, 3);
      data[i] = word(rank, i < still ? 0 : step, i);
    }
    usleep(100000);
  }
  if (rank == 0) puts("all is right");
  return MPI_Finalize();
}
