#include "gate.h"

#include <sys/mman.h>

enum { size = 1000000 };

static long pass_over(char* table) {
  long sum = 0;
  for (int index = 0; index < size; ++index) sum += table[index];
  madvise(table, size, MADV_DONTNEED);
  return sum;
}

int main(void) {
  int rank = start();
  FILE* file = tmpfile();
  for (int index = 0; index < size; ++index) putc(1, file);
  fflush(file);
  char* table = mmap(NULL, size, PROT_READ, MAP_PRIVATE, fileno(file), 0);
  long sum = pass_over(table);
  gate("a");
  gate("b");
  sum += pass_over(table);
  sum += pass_over(table);
  if (rank == 0) fprintf(fopen("sum", "w"), "%ld", sum);
  MPI_Finalize();
}
