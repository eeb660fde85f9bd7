// huge 0|1: keeps a table of 512 MiB in huge pages. With 1 it gives up the table's last 2 MiB with
// MADV_FREE, as jemalloc and mimalloc do with a free block of their heap.
#define _GNU_SOURCE
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { huge = 2 << 20, size = 256 * huge };

static void report(const char* when, const uint64_t* table) {
  char line[256];
  long kibibytes = 0;
  FILE* file = fopen("/proc/self/smaps_rollup", "r");
  while (fgets(line, sizeof line, file)) sscanf(line, "AnonHugePages: %ld", &kibibytes);
  fclose(file);
  const double start = MPI_Wtime();
  uint64_t index = 1;
  for (int step = 0; step < 4000000; ++step) index = (table[index] + step) % (size / 8 - huge / 8);
  printf("%s: %ld MiB huge, %.3f s for the look-ups (%lu)\n", when, kibibytes >> 10,
         MPI_Wtime() - start, index);
  fflush(stdout);
}

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  char* heap = mmap(NULL, size + huge, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  uint64_t* table = (uint64_t*)(((uintptr_t)heap + huge - 1) & -huge);
  madvise(table, size, MADV_HUGEPAGE);
  for (uint64_t i = 0; i < size / 8; ++i) table[i] = i * 0x9e3779b97f4a7c15 >> 20;
  if (atoi(arguments[1])) madvise((char*)table + size - huge, huge, MADV_FREE);
  report("before", table);
  while (access("gates/go", F_OK) != 0) usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
  report("after", table);
  return MPI_Finalize();
}
