#include "gate.h"

#include <sys/socket.h>

int main(void) {
  start();
  int ends[2];
  char byte = 0;
  struct timeval limit = {3, 0};
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
  gate("a");
  recv(ends[0], &byte, 1, 0);
  MPI_Finalize();
}
