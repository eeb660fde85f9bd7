#include <errno.h>
#include <sys/file.h>
#include "gate.h"

int main(void) {
  const int rank = start();
  gate("a");
  const int file = open("data.h5", rank == 0 ? O_RDWR : O_RDONLY);
  if (rank == 1) flock(file, LOCK_SH | LOCK_NB);
  gate("b");
  if (rank == 1) close(file);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    const char* result = flock(file, LOCK_EX | LOCK_NB) == 0 ? "locked" : strerror(errno);
    dprintf(open("result", O_WRONLY | O_CREAT, 0644), "%s", result);
  }
  return MPI_Finalize();
}
