// guarded 0|1: keeps an array in a window. With 1, a page with no access follows it, to catch
// overruns.
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { page = 4096, size = 256 * page };

int main(int count, char** arguments) {
  int rank, stop = 0;
  char* base;
  MPI_Win window;
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(size + 2 * page, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
  char* array = (char*)(((uintptr_t)base + page - 1) & -page);
  for (int i = 0; i < size; ++i) array[i] = i + rank;
  if (atoi(arguments[1]) && mprotect(array + size, page, PROT_NONE) != 0) return 2;
  MPI_Barrier(MPI_COMM_WORLD);
  puts("ready"), fflush(stdout);
  while (!stop) {
    usleep(20000);
    stop = access("gates/stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  for (int i = 0; i < size; ++i)
    if (array[i] != (char)(i + rank)) return puts("WRONG"), 3;
  mprotect(array + size, page, PROT_READ | PROT_WRITE);
  MPI_Win_free(&window);
  puts("all is right");
  return MPI_Finalize();
}
