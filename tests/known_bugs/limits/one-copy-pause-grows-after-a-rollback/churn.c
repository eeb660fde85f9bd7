#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

/* Each rank has 8 MiB that do not pack, and changes every page of them at each step. */
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  enum { words = 1 << 20 };
  uint64_t *state = malloc(8 * words), x = 88172645463325252ULL;
  for (size_t i = 0; i < words; i++) state[i] = (x ^= x << 13, x ^= x >> 7, x ^= x << 17);
  char path[4096];
  snprintf(path, sizeof path, "%s/running", getenv("CTL"));
  MPI_Barrier(MPI_COMM_WORLD);
  fclose(fopen(path, "w"));
  for (;;) {
    for (size_t i = 0; i < words; i += 512) ((volatile uint64_t*)state)[i]++;
    MPI_Barrier(MPI_COMM_WORLD);
    usleep(100000);
  }
}
