#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <tocsin/recovery.h>
#include <unistd.h>

int main(void) {
  MPI_Session session;
  MPI_Comm comm, pair;
  int error, rank, value = 0;
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session);
  tocsin_start(TOCSIN_REPAIR, NULL, &comm);
  do {
    tocsin_status status;
    MPI_Group all, two;
    tocsin_get_status(&status);
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_group(comm, &all);
    MPI_Group_incl(all, 2, (int[]){rank & ~1, rank | 1}, &two);
    error = getenv("CONTROL")
                ? MPI_Comm_create_group(comm, two, 0, &pair)
                : MPI_Comm_create_from_group(two, "pair", MPI_INFO_NULL, MPI_ERRORS_RETURN, &pair);
    if (!error) error = MPI_Barrier(comm);
    if (rank == 3 && status.recoveries == 0) usleep(300000), raise(SIGKILL);
    /* A value goes from rank 3 to rank 0, which passes it on to its pair. */
    if (!error && rank == 3) error = MPI_Send(&value, 1, MPI_INT, 0, 0, comm);
    if (!error && rank == 0) error = MPI_Recv(&value, 1, MPI_INT, 3, 0, comm, MPI_STATUS_IGNORE);
    if (!error && rank < 2) error = MPI_Bcast(&value, 1, MPI_INT, 0, pair);
  } while ((error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN);
  if (rank == 0 && !error) puts("finished");
  return MPI_Session_finalize(&session);
}
