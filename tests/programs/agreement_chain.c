// Agrees again and again until a file named `stop` appears, and prints every result at once, so
// that those of ranks which die a moment later can be compared too. Each rank clears a bit of its
// own.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { go_on = 1 << 30 };

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);

  for (int round = 0, flags = go_on; flags & go_on; ++round) {
    flags = (go_on - 1) & ~(1 << rank % 30);
    if (access("stop", F_OK) != 0) flags |= go_on;
    int error = MPIX_Comm_agree(MPI_COMM_WORLD, &flags);
    MPI_Error_class(error, &error);
    printf("agreed rank=%d round=%d flags=%d error=%d\n", rank, round, flags, error);
    if (error != MPI_SUCCESS) MPIX_Comm_failure_ack(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
