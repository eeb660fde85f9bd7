#include "gate.h"

#include <sys/mman.h>

int main(void) {
  start();
  const size_t step = 4 << 20;
  char* array = mmap(NULL, 2 * step, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mprotect(array, step, PROT_READ | PROT_WRITE);
  memset(array, 1, step);
  gate("a");
  gate("b");
  mprotect(array, 2 * step, PROT_READ | PROT_WRITE);
  memset(array + step, 2, step);
  if (mremap(array, 2 * step, 4 * step, MREMAP_MAYMOVE) == MAP_FAILED) {
    perror("mremap");
    MPI_Abort(MPI_COMM_WORLD, 3);
  }
  MPI_Finalize();
}
