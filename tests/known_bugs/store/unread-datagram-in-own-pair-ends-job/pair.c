// pair 0|1: leaves a byte unread in a socketpair, which is of datagrams with 1.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

static void gate(const char* name) {
  printf("at %s\n", name), fflush(stdout);
  for (int is_open = 0; !is_open; usleep(10000)) {
    is_open = access(name, F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &is_open, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
}

int main(int count, char** arguments) {
  int ends[2];
  MPI_Init(&count, &arguments);
  if (socketpair(AF_UNIX, atoi(arguments[1]) ? SOCK_DGRAM : SOCK_STREAM, 0, ends) != 0) return 2;
  write(ends[0], "x", 1);
  gate("gates/a");
  return MPI_Finalize();
}
