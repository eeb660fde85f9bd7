#include "gate.h"

#include <sys/mman.h>
#include <sys/resource.h>

int main(void) {
  start();
  char* arena = mmap(NULL, 1 << 30, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  arena[0] = 1;
  gate("a");
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  fprintf(fopen("peak", "w"), "%ld", usage.ru_maxrss / 1024);
  MPI_Finalize();
}
