// huge FOLDER: keeps an array in a private mapping of a file in that folder, and checks every word
// at the end.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { size = 4 << 20, words = size / sizeof(long) };

int main(int count, char** arguments) {
  int stop = 0;
  char path[4096];
  MPI_Init(&count, &arguments);
  snprintf(path, sizeof path, "%s/heap.XXXXXX", arguments[1]);
  int file = mkstemp(path);
  ftruncate(file, size);
  long* data = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
  if (data == MAP_FAILED) return perror("mmap"), 2;
  for (long i = 0; i < words; ++i) data[i] = i + 1;
  puts("ready"), fflush(stdout);
  while (!stop) {
    usleep(100000);
    stop = access("gates/stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  long wrong = 0, zeros = 0;
  for (long i = 0; i < words; ++i) wrong += data[i] != i + 1, zeros += data[i] == 0;
  printf("wrong words: %ld, of which %ld are zeros\n", wrong, zeros);
  return MPI_Finalize();
}
