// Takes its arguments in turn. "@NAME" waits at that gate, and "N:COMMAND" has rank N run a shell
// command while the others wait for it.
#include "gate.h"

int main(int count, char** arguments) {
  int rank;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int index = 1; index < count; ++index) {
    const char* step = arguments[index];
    if (step[0] == '@')
      gate(step + 1);
    else if (atoi(step) == rank && system(strchr(step, ':') + 1) != 0)
      MPI_Abort(MPI_COMM_WORLD, 3);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
