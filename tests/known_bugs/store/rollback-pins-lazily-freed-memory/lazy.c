// lazy MIB: uses that much, and frees it by MADV_FREE, as jemalloc and mimalloc can. At the end it
// has the kernel reclaim what it may.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char** arguments) {
  size_t size = (size_t)atoi(arguments[1]) << 20;
  long all, resident;
  MPI_Init(&count, &arguments);
  char* heap = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memset(heap, 7, size);
  if (madvise(heap, size, MADV_FREE) != 0) return 2;
  puts("ready"), fflush(stdout);
  while (access("gates/stop", F_OK) != 0) MPI_Barrier(MPI_COMM_WORLD), usleep(20000);
  if (madvise(heap, size, MADV_PAGEOUT) != 0) return 2;  // As at the limit of a cgroup.
  fscanf(fopen("/proc/self/statm", "r"), "%ld %ld", &all, &resident);
  printf("left %ld MiB\n", resident >> 8);
  return MPI_Finalize();
}
