#include "gate.h"

unsigned long state[4 << 20];

int main(void) {
  unsigned long value = start() + 1;
  // Random, so that it cannot be compressed.
  for (size_t i = 0; i < sizeof state / sizeof *state; ++i)
    state[i] = value = value * 6364136223846793005 + 1442695040888963407;
  gate("end");
  return MPI_Finalize();
}
