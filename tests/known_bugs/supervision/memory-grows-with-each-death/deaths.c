#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <tocsin/recovery.h>

#define TRY(call) error = error ? error : (call)

int main(int argc, char** argv) {
  MPI_Comm comm;
  tocsin_status status;
  int rank, error, state = 0;
  int64_t step;
  MPI_Init(&argc, &argv);
  tocsin_start(TOCSIN_REPAIR, "", &comm);
  do {
    MPI_Comm_rank(comm, &rank), tocsin_protect(rank, &state, sizeof state),
        tocsin_get_status(&status);
    error = tocsin_restore(comm, &step);
    TRY(tocsin_checkpoint(comm, step + 1));
    TRY(tocsin_wait(comm, TOCSIN_IN_MEMORY));
    if (rank == 0 && status.recoveries % 500 == 0) printf("recoveries %d\n", status.recoveries);
    TRY(MPI_Barrier(comm));
    if (!error && rank == 1 + status.recoveries % 3) raise(SIGKILL);
    TRY(MPI_Barrier(comm));
  } while (tocsin_recover(&comm, error) == TOCSIN_AGAIN);
  return MPI_Finalize();
}
