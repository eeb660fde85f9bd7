// tasks MIB PERCENT: each rank works through tasks in one array, which it never resizes. That share
// of the tasks leave it all zeros.
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static uint64_t word(uint64_t index) {
  uint64_t x = index * 0x9e3779b97f4a7c15u;
  x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9u;
  return x ^ x >> 32;
}

int main(int count, char** arguments) {
  int rank, stop = 0;
  size_t size = (size_t)atoi(arguments[1]) << 17;
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  volatile uint64_t* work = malloc(8 * size);
  for (uint64_t task = 1; !stop; ++task) {
    uint64_t seed = word(task << 20 | rank), is_empty = seed % 100 < atoi(arguments[2]);
    for (size_t i = 0; i < size; ++i) work[i] = is_empty ? 0 : word(seed + i);
    if (task == 1) puts("ready"), fflush(stdout);
    usleep(20000);
    stop = access("gates/stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
