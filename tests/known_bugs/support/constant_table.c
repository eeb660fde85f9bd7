// steps MIB GATES: holds a constant table, and counts steps until the file GATES/stop is there.
// GATES/abort aborts it.
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static uint64_t mix(uint64_t z) {
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9, z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}

int main(int argc, char** argv) {
  size_t count = (size_t)atol(argv[1]) << 17;
  uint64_t *table = malloc(8 * count), salt = (uint64_t)getpid() << 32;
  for (size_t i = 0; i < count; ++i) table[i] = mix(salt + i);
  int rank, stop = 0;
  char gate[4096], failure[4096];
  snprintf(failure, sizeof failure, "%s/abort", argv[2]);
  snprintf(gate, sizeof gate, "%s/stop", argv[2]);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  while (!stop) {
    usleep(10000);
    if (rank == 0 && access(failure, F_OK) == 0) MPI_Abort(MPI_COMM_WORLD, 3);
    stop = access(gate, F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  for (size_t i = 0; i < count; ++i)
    if (table[i] != mix(salt + i)) MPI_Abort(MPI_COMM_WORLD, 9);
  if (rank == 0) puts("right");
  MPI_Finalize();
}
