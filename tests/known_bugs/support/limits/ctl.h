#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

static int rank, size;

static void begin(void) {
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
}

/* Once all ranks are here, makes $CTL/at-NAME, and waits for $CTL/go-NAME. */
static void stage(const char* name) {
  char path[4096];
  MPI_Barrier(MPI_COMM_WORLD);
  snprintf(path, sizeof path, "%s/at-%s", getenv("CTL"), name);
  if (rank == 0) close(open(path, O_WRONLY | O_CREAT, 0644));
  snprintf(path, sizeof path, "%s/go-%s", getenv("CTL"), name);
  for (int go = 0; !go; MPI_Bcast(&go, 1, MPI_INT, 0, MPI_COMM_WORLD)) {
    go = rank == 0 && access(path, F_OK) == 0;
    if (!go) usleep(50000);
  }
}

#define CHECK(test)                                                      \
  do {                                                                   \
    if (!(test)) {                                                       \
      printf("WRONG: rank %d: %s (%s)\n", rank, #test, strerror(errno)); \
      fflush(stdout);                                                    \
      MPI_Abort(MPI_COMM_WORLD, 9);                                      \
    }                                                                    \
  } while (0)
