// rewritten_header SIZE: in each of two rounds it appends 100 records to `table`, and rewrites
// the first SIZE bytes after each. Round N is followed by the line "round N" and a wait for `go.N`.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char bytes[1 << 16];

static void put(int file, long size, long offset) {
  if (pwrite(file, bytes, size, offset) != size) abort();
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int file = open("table", O_RDWR | O_CREAT, 0644);
  memset(bytes, '.', sizeof bytes);
  long end = sizeof bytes;
  for (int round = 0; round < 2; ++round) {
    for (int index = 0; index < 100; ++index, end += 100) {
      put(file, 100, end);
      put(file, atol(argv[1]), 0);
    }
    char gate[32];
    snprintf(gate, sizeof gate, "go.%d", round);
    printf("round %d\n", round);
    fflush(stdout);
    while (access(gate, F_OK) != 0) usleep(2000);
  }
  return MPI_Finalize();
}
