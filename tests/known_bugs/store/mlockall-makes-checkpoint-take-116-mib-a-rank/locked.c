// locked 0|1: holds 48 MiB, and with 1 has all its memory locked. It prints how far its peak has
// risen by the time of gates/stop.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

int main(int count, char** arguments) {
  struct rusage before, after;
  MPI_Init(&count, &arguments);
  if (atoi(arguments[1]) && mlockall(MCL_CURRENT | MCL_FUTURE) != 0) return perror("mlockall"), 2;
  volatile unsigned long* data = malloc(48 << 20);
  for (unsigned long i = 0, x = 1; i < 6 << 20; ++i)
    data[i] = x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9u;
  getrusage(RUSAGE_SELF, &before);
  puts("ready"), fflush(stdout);
  while (access("gates/stop", F_OK) != 0) MPI_Barrier(MPI_COMM_WORLD), usleep(100000);
  getrusage(RUSAGE_SELF, &after);
  printf("the rank's peak rose by %ld MiB\n", after.ru_maxrss - before.ru_maxrss >> 10);
  return MPI_Finalize();
}
