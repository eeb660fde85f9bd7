// Each of two phases has a window of 200 MiB for each rank.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void gate(const char* name) {
  printf("at %s\n", name), fflush(stdout);
  for (int is_open = 0; !is_open; usleep(10000)) {
    is_open = access(name, F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &is_open, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
}

int main(void) {
  MPI_Init(NULL, NULL);
  for (int phase = 0; phase < 2; ++phase) {
    char* base;
    MPI_Win window;
    MPI_Win_allocate_shared(200 << 20, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
    memset(base, 1, 200 << 20);
    MPI_Barrier(MPI_COMM_WORLD);
    gate(phase == 0 ? "gates/a" : "gates/b");
    MPI_Win_free(&window);
  }
  return MPI_Finalize();
}
