#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int file = open("table", O_RDONLY);
  if (mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, file, 0) == MAP_FAILED) return 2;
  close(file);
  puts("ready");
  fflush(stdout);
  while (access("stop", F_OK) != 0) usleep(10000);
  return MPI_Finalize();
}
