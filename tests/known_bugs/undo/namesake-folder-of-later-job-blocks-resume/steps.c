// Each argument is a step: `@NAME` is a gate, and `RANK:COMMAND` a shell command of that rank.
#include "gate.h"

int main(int count, char** steps) {
  const int rank = start();
  for (int i = 1; i < count; ++i) {
    if (steps[i][0] == '@')
      gate(steps[i] + 1);
    else if (atoi(steps[i]) == rank && system(strchr(steps[i], ':') + 1) != 0)
      MPI_Abort(MPI_COMM_WORLD, 9);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
