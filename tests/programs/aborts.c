/* Every rank learns of an error and calls MPI_Abort, and rank 0 alone says why.
 *
 * Usage: aborts stdout|stderr DELAY_MS [exit|disk]
 * Rank 0 is late by DELAY_MS. With `exit` it then exits, in place of calling MPI_Abort.
 * With `disk` it is held in the kernel for that time, as by a slow disk. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void be_late(int milliseconds, int is_held) {
  if (!is_held) {
    usleep(1000 * milliseconds);
  } else if (vfork() == 0) {
    usleep(1000 * milliseconds);
    _exit(0);
  }
}

int main(int count, char** arguments) {
  int rank = 0;
  int size = 0;
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);

  int code = rank == size - 1 ? 7 : 0;
  MPI_Bcast(&code, 1, MPI_INT, size - 1, MPI_COMM_WORLD);
  if (rank == 0) {
    const char* manner = count > 3 ? arguments[3] : "";
    be_late(atoi(arguments[2]), strcmp(manner, "disk") == 0);
    /* With no newline, so that it stays in the buffer. */
    fprintf(strcmp(arguments[1], "stdout") == 0 ? stdout : stderr, "the reason is %d", code);
    if (strcmp(manner, "exit") == 0) exit(3);
  }
  MPI_Abort(MPI_COMM_WORLD, code);
}
