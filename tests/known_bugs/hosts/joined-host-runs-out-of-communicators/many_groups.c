/* Makes 3,000 communicators after each start or repair, and waits until GATES/stop exists. Usage:
 * many_groups GATES */
#include <mpi.h>
#include <stdio.h>
#include <tocsin/recovery.h>
#include <unistd.h>

int main(int argc, char** argv) {
  char gate[4096];
  int rank, error, made;
  MPI_Comm comm, groups[3000];
  MPI_Init(&argc, &argv);
  tocsin_start(TOCSIN_REPAIR, "", &comm);
  sprintf(gate, "%s/stop", argv[1]);
  do {
    MPI_Comm_rank(comm, &rank);
    for (made = 0; made < 3000 && !(error = MPI_Comm_dup(comm, &groups[made]));) made++;
    if (rank == 0)
      printf("%s: made %d of 3000, error %d\n", error ? "WRONG" : "right", made, error),
          fflush(stdout);
    for (int stop = 0; !stop && !error; usleep(10000)) {
      stop = access(gate, F_OK) == 0;
      error = MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, comm);
    }
    while (made > 0) MPI_Comm_free(&groups[--made]);
  } while ((error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN);
  MPI_Finalize();
  return error != 0;
}
