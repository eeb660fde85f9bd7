#include <mpi.h>
#include <signal.h>
#include <stdio.h>

int main(void) {
  MPI_Init(NULL, NULL);
  MPI_Finalize();
  puts("finalized");
  fflush(stdout);
  raise(SIGKILL);
}
