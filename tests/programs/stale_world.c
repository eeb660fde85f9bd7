/* A newcomer's mistake: it recovers `comm`, but goes on communicating in MPI_COMM_WORLD. */
#include <mpi.h>
#include <signal.h>
#include <tocsin/recovery.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm comm;
  tocsin_start(TOCSIN_REPAIR, NULL, &comm);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 1) raise(SIGKILL);
  while (tocsin_recover(&comm, MPI_Barrier(MPI_COMM_WORLD)) == TOCSIN_AGAIN) continue;
  MPI_Finalize();
  return 0;
}
