// Shares a table with a forked worker. Neither writes to it.
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

static void gate(const char* name) {
  printf("at %s\n", name), fflush(stdout);
  for (int is_open = 0; !is_open; usleep(10000)) {
    is_open = access(name, F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &is_open, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
}

int main(int count, char** arguments) {
  enum { size = 32 << 20 };
  MPI_Init(&count, &arguments);
  uint64_t* table = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (uint64_t i = 0, x = 1; i < size / 8; ++i) x ^= x << 13, x ^= x >> 7, table[i] = x ^= x << 17;
  const pid_t worker = fork();
  while (worker == 0) pause();
  gate("gates/a");
  kill(worker, SIGKILL);
  return MPI_Finalize();
}
