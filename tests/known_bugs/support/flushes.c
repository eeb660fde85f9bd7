// Saves so many MiB of noise again and again, and bears a flush that fails.
#include "gate.h"

#include <tocsin/recovery.h>

static unsigned long state[4 << 20], noise;

int main(int count, char** words) {
  char stop[4096];
  MPI_Comm comm;
  int64_t step;
  snprintf(stop, sizeof stop, "%s/stop", getenv("GATES"));
  const int rank = start();
  tocsin_start(TOCSIN_REPAIR, words[1], &comm);
  const size_t size = (size_t)atoi(words[2]) << 17;
  tocsin_protect(rank, state, size * sizeof *state);
  int error = tocsin_restore(comm, &step);
  while (!error && access(stop, F_OK) != 0) {
    for (size_t index = 0; index < size; ++index)
      state[index] = noise = noise * 6364136223846793005 + 1;
    error = tocsin_checkpoint(comm, ++step);
    tocsin_wait(comm, TOCSIN_ON_DISK);
  }
  error = tocsin_recover(&comm, error);
  MPI_Finalize();
  return error ? 9 : 0;
}
