// fills BASE LATER, in MiB. It holds BASE of noise and LATER of zeros, which turn into noise at
// gates/fill. It never grows.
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

static void await(const char* line, const char* gate) {
  puts(line), fflush(stdout);
  while (access(gate, F_OK) != 0) MPI_Barrier(MPI_COMM_WORLD), usleep(20000);
}

int main(int count, char** arguments) {
  size_t base = (size_t)atoi(arguments[1]) << 17, size = base + ((size_t)atoi(arguments[2]) << 17);
  MPI_Init(&count, &arguments);
  volatile uint64_t* data = malloc(8 * size);
  for (size_t i = 0; i < size; ++i) data[i] = i < base ? word(i) : 0;
  await("ready", "gates/fill");
  for (size_t i = 0; i < size; ++i) data[i] = word(size + i);
  await("filled", "gates/stop");
  for (size_t i = 0; i < size; ++i)
    if (data[i] != word(size + i)) return puts("WRONG"), 3;
  puts("all is right");
  return MPI_Finalize();
}
