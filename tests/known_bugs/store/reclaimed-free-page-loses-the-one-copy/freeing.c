// freeing MIB: rewrites that much memory at each step, and checks every word. It ends once
// gates/stop exists. It has also used one MiB, and freed that by MADV_FREE, as jemalloc and
// mimalloc can.
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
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
  uint64_t* freed =
      mmap(0, 8 * size + (1 << 20), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  uint64_t* data = freed + (1 << 17);
  for (size_t i = 0; i < 1 << 17; ++i) freed[i] = word(rank, 1 << 20, i);
  if (madvise(freed, 1 << 20, MADV_FREE) != 0) return 2;
  printf("rank %d has freed %p\n", rank, freed), fflush(stdout);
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
