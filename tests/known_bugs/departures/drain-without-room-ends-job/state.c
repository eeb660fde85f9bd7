/* Each rank holds 16 MiB that do not compress, until the file `stop` exists. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int state[4 << 20];

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (size_t at = 0; at < sizeof state / sizeof *state; ++at) state[at] = rand();
  puts("ready");
  fflush(stdout);
  while (access("stop", F_OK) != 0) usleep(10000);
  return MPI_Finalize();
}
