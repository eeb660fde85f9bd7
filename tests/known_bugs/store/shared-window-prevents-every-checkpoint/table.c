// table MIB window|heap: the ranks of each node hold that much between them, and check every word
// at the end.
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static uint64_t word(uint64_t rank, uint64_t index) {
  uint64_t x = (index + (rank << 56)) * 0x9e3779b97f4a7c15u;
  x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9u;
  return x ^ x >> 32;
}

int main(int count, char** arguments) {
  int rank, ranks, stop = 0, in_window = arguments[2][0] == 'w';
  uint64_t* data;
  MPI_Win window;
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm node;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Comm_size(node, &ranks);
  size_t size = ((size_t)atoi(arguments[1]) << 17) / ranks;
  if (in_window) MPI_Win_allocate_shared(8 * size, 8, MPI_INFO_NULL, node, &data, &window);
  if (!in_window) data = malloc(8 * size);
  for (size_t i = 0; i < size; ++i) data[i] = word(rank, i);
  puts("ready"), fflush(stdout);
  while (!stop) {
    usleep(20000);
    stop = access("gates/stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  for (size_t i = 0; i < size; ++i)
    if (data[i] != word(rank, i)) return puts("WRONG"), 3;
  if (in_window) MPI_Win_free(&window);
  puts("all is right");
  return MPI_Finalize();
}
