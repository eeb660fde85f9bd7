// Every rank holds the same 4 MiB, and waits after each restore until that is confirmed in memory.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <tocsin/recovery.h>

static char state[4 << 20];

int main(void) {
  MPI_Comm comm = MPI_COMM_NULL;
  int error = 0;
  memset(state, 7, sizeof state);
  MPI_Init(NULL, NULL);
  tocsin_start(TOCSIN_SHRINK, "", &comm);
  tocsin_protect(0, state, sizeof state);
  do {
    int64_t version = 0;
    error = tocsin_restore(comm, &version);
    if (!error && version == TOCSIN_NO_VERSION) error = tocsin_checkpoint(comm, 1);
    if (!error) printf("waited result=%d\n", error = tocsin_wait(comm, TOCSIN_IN_MEMORY));
    while (!error && version == TOCSIN_NO_VERSION) error = MPI_Barrier(comm);
  } while ((error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN);
  return MPI_Finalize();
}
