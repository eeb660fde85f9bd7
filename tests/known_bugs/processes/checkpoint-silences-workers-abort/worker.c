#include "gate.h"

#include <sys/wait.h>

int main(void) {
  int rank = start(), go[2];
  char byte = 0;
  if (pipe(go) != 0) abort();
  if (rank == 0 && fork() == 0 && read(go[0], &byte, 1) == 1) MPI_Abort(MPI_COMM_WORLD, 7);
  gate("a");
  if (write(go[1], &byte, 1) != 1) abort();
  wait(NULL);
  sleep(1);
  MPI_Finalize();
}
