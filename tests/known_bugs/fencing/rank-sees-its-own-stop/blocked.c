// Blocks in one long write to a pipe, which is read only once there is a file `go`.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  static char block[1 << 20];
  MPI_Init(&argc, &argv);
  FILE* reader = popen("until [ -e go ]; do sleep 0.1; done; cat >/dev/null", "w");
  puts("running");
  if (write(fileno(reader), block, sizeof block) != sizeof block) puts("short");
  pclose(reader);
  return MPI_Finalize();
}
