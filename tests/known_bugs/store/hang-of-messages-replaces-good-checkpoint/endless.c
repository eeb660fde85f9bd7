// If the file $GATES/mishap exists after the gate, the solver never converges.
#include "gate.h"

int main(void) {
  char path[4096];
  start();
  gate("a");
  snprintf(path, sizeof path, "%s/mishap", getenv("GATES"));
  int residual = access(path, F_OK) == 0;
  snprintf(path, sizeof path, "%s/hangs", getenv("GATES"));
  if (residual) close(open(path, O_WRONLY | O_CREAT, 0644));
  for (; residual; usleep(1000)) {
    if (!getenv("CONTROL"))
      MPI_Allreduce(MPI_IN_PLACE, &residual, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
