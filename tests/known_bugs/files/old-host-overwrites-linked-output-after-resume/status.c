// Usage: status GATE. Rank 0 rewrites a small file in place until the gate opens.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int file = open("result", O_WRONLY);
  puts("ready");
  fflush(stdout);
  while (access(argv[1], F_OK) != 0) {
    if (pwrite(file, "working", 7, 0) != 7) return 3;
    usleep(50000);
  }
  if (pwrite(file, "correct", 7, 0) != 7 || close(file) != 0) return 4;
  MPI_Finalize();
}
