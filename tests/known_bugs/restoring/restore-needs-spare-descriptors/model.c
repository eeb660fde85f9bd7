#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const long last = sysconf(_SC_OPEN_MAX) - 1 - atoi(argv[1]);
  for (int file = 0; file >= 0 && file < last;) file = open("/dev/zero", O_RDONLY);
  puts("ready");
  fflush(stdout);
  while (access("stop", F_OK) != 0) usleep(10000);
  return MPI_Finalize();
}
