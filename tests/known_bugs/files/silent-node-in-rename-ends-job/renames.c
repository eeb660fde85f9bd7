// Each rank replaces its file of state in the usual safe way, until the gate "stop" opens.
#include "gate.h"

#include <sys/syscall.h>

int main(void) {
  const int rank = start();
  char fresh[32], name[32], stop[4096];
  sprintf(fresh, "state.%d.new", rank);
  sprintf(name, "state.%d", rank);
  snprintf(stop, sizeof stop, "%s/stop", getenv("GATES"));
  if (rank == 0) dprintf(creat("number", 0644), "%d", SYS_renameat);
  gate("a");
  for (int step = 0, is_over = 0; !is_over; ++step) {
    FILE* file = fopen(fresh, "w");
    fprintf(file, "%d\n", step);
    fclose(file);
    renameat(AT_FDCWD, fresh, AT_FDCWD, name);
    is_over = access(stop, F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &is_over, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
