// Reads the input on descriptor 3, and rewinds it for the next program.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static void gate(const char* name) {
  puts(name), fflush(stdout);
  while (access(name, F_OK) != 0) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
}

int main(void) {
  char text[99];
  MPI_Init(NULL, NULL);
  gate("gate1");
  if (read(3, text, sizeof text) <= 0) return 3;
  gate("gate2");
  lseek(3, 0, SEEK_SET);
  return MPI_Finalize();
}
