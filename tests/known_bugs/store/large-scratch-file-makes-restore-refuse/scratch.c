// scratch MIB: keeps that much in an unlinked file on the disk, as Fortran's STATUS='SCRATCH' does,
// and checks every word at the end.
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { words = 1 << 17 };
static uint64_t block[words];

static uint64_t word(uint64_t index) {
  uint64_t x = index * 0x9e3779b97f4a7c15u;
  x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9u;
  return x ^ x >> 32;
}

int main(int count, char** arguments) {
  uint64_t blocks = atoi(arguments[1]);
  char name[] = "integrals.XXXXXX";
  MPI_Init(&count, &arguments);
  int file = mkstemp(name);
  unlink(name);
  for (uint64_t b = 0; b < blocks; ++b) {
    for (int i = 0; i < words; ++i) block[i] = word(b * words + i);
    if (write(file, block, sizeof block) != sizeof block) return 2;
  }
  puts("ready"), fflush(stdout);
  while (access("gates/stop", F_OK) != 0) MPI_Barrier(MPI_COMM_WORLD), usleep(20000);
  for (uint64_t b = 0; b < blocks; ++b) {
    if (pread(file, block, sizeof block, b * sizeof block) != sizeof block) return puts("WRONG"), 3;
    for (int i = 0; i < words; ++i)
      if (block[i] != word(b * words + i)) return puts("WRONG"), 3;
  }
  puts("all is right");
  return MPI_Finalize();
}
