// peak [worker]: an array of 48 MiB is zeros, then noise, and then zeros again.
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void gate(const char* name) {
  printf("at %s\n", name), fflush(stdout);
  for (int is_open = 0; !is_open; usleep(10000)) {
    is_open = access(name, F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &is_open, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
}

int main(int count, char** arguments) {
  enum { size = 48 << 20 };
  MPI_Init(&count, &arguments);
  const pid_t worker = count > 1 ? fork() : -1;
  while (worker == 0) pause();
  volatile uint64_t* array = malloc(size);
  for (int stage = 0; stage < 3; ++stage) {
    for (uint64_t i = 0, x = 1; i < size / 8; ++i)
      x ^= x << 13, x ^= x >> 7, x ^= x << 17, array[i] = stage == 1 ? x : 0;
    gate((const char*[]){"gates/a", "gates/b", "gates/c"}[stage]);
  }
  if (worker > 0) kill(worker, SIGKILL);
  return MPI_Finalize();
}
