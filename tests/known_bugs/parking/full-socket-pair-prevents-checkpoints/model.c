#include <mpi.h>
#include <sys/socket.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int ends[2];
  static char bytes[4096];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends) < 0) return 2;
  while (write(ends[0], bytes, sizeof bytes) > 0) continue;
  MPI_Init(&argc, &argv);
  sleep(5);
  return MPI_Finalize();
}
