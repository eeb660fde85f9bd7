#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Comm comm = MPI_COMM_WORLD;
  MPI_Init(&argc, &argv), MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  for (;; usleep(10000)) {
    if (MPI_Barrier(comm)) MPIX_Comm_revoke(comm), MPIX_Comm_shrink(comm, &comm);
    puts("step"), fflush(stdout);
  }
}
