// holes MIB: fills a heap piece by piece, and gives most of each piece back, as jemalloc and
// tcmalloc do.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { piece = 2 << 20, kept = 128 << 10 };

static void report(const char* when) {
  long size, resident;
  FILE* file = fopen("/proc/self/statm", "r");
  fscanf(file, "%ld %ld", &size, &resident), fclose(file);
  printf("%s %ld MiB\n", when, resident >> 8), fflush(stdout);
}

int main(int count, char** arguments) {
  size_t size = (size_t)atoi(arguments[1]) << 20;
  MPI_Init(&count, &arguments);
  char* heap = aligned_alloc(piece, size);
  madvise(heap, size, MADV_HUGEPAGE);  // Many hosts do this for all memory.
  for (size_t at = 0; at < size; at += piece) {
    for (size_t i = 0; i < piece; i += 64) heap[at + i] = 1 + at / piece % 99;
    madvise(heap + at + kept, piece - kept, MADV_DONTNEED);
  }
  report("before");
  while (access("gates/stop", F_OK) != 0) MPI_Barrier(MPI_COMM_WORLD), usleep(20000);
  report("after");
  for (size_t at = 0; at < size; at += piece)
    for (size_t i = 0; i < kept; i += 64)
      if (heap[at + i] != 1 + at / piece % 99) return puts("WRONG"), 3;
  return MPI_Finalize();
}
