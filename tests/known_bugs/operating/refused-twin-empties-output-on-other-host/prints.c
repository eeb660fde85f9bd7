#include "gate.h"

#include <tocsin/recovery.h>

int main(int count, char** words) {
  MPI_Comm comm;
  int64_t step;
  int rank = start();
  tocsin_start(TOCSIN_REPAIR, words[1], &comm);
  tocsin_protect(rank, &rank, sizeof rank);
  if (tocsin_restore(comm, &step) || tocsin_checkpoint(comm, 1) ||
      tocsin_wait(comm, TOCSIN_ON_DISK))
    MPI_Abort(comm, 9);
  puts("early result"), fflush(stdout);
  gate("a");
  puts("late result");
  tocsin_recover(&comm, 0);
  return MPI_Finalize();
}
