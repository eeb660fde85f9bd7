// Fills so many MiB with noise before each of two gates.
#include "gate.h"

unsigned long* field;

int main(int count, char** words) {
  const size_t size = (size_t)atoi(words[1]) << 17;
  unsigned long noise = start() + 1;
  field = malloc(size * sizeof *field);
  for (const char* name = "a\0b\0"; *name; name += 2) {
    for (size_t index = 0; index < size; ++index)
      field[index] = noise = noise * 6364136223846793005 + 1;
    gate(name);
  }
  return MPI_Finalize();
}
