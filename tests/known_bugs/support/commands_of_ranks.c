/* steps GATES COMMAND...: each rank runs each shell command with its rank in $R, and all then wait
 * for the file GATES/N. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  char text[8192];
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int n = 1; n + 1 < argc; n++) {
    sprintf(text, "R=%d; %s", rank, argv[n + 1]);
    if (system(text)) printf("FAILED step %d of rank %d\n", n, rank), fflush(stdout);
    MPI_Barrier(MPI_COMM_WORLD);
    if (n + 2 == argc) break;
    if (rank == 0) printf("at gate %d\n", n), fflush(stdout);
    sprintf(text, "%s/%d", argv[1], n);
    for (int is_open = 0; !is_open; usleep(50000)) {
      is_open = access(text, F_OK) == 0;
      MPI_Allreduce(MPI_IN_PLACE, &is_open, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    }
  }
  return MPI_Finalize();
}
