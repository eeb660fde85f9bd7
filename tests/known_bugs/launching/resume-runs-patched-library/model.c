#include "gate.h"

extern const char table[];

int main(void) {
  start();
  puts(table + 4000000);
  gate("stop");
  puts(table + 4000000);
  return MPI_Finalize();
}
