// rewritten_blocks PATH SIZE: writes 1 MiB to the file in parts of SIZE bytes, and goes on
// appending until the file `edited` exists. Then it writes that 1 MiB again, and waits for the file
// `stop`.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { block_size = 4096, total_size = 1 << 20 };

static char bytes[total_size];

static void put(int file, long offset, long size) {
  if (pwrite(file, bytes, size, offset) != size) abort();
}

static void write_all(int file, long size, char letter) {
  memset(bytes, letter, sizeof bytes);
  for (long offset = 0; offset < total_size; offset += size) put(file, offset, size);
  fsync(file);
  printf("wrote %c\n", letter);
  fflush(stdout);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int file = open(argv[1], O_WRONLY | O_CREAT, 0644);
  write_all(file, atol(argv[2]), 'a');
  for (long offset = total_size, is_edited = 0; !is_edited; offset += block_size) {
    is_edited = access("edited", F_OK) == 0;
    usleep(20000);
    put(file, offset, block_size);
  }
  write_all(file, atol(argv[2]), 'b');
  while (access("stop", F_OK) != 0) usleep(10000);
  return MPI_Finalize();
}
