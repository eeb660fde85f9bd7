// Obeys an order in a mapped file, if one comes before the gate b opens.
#include "gate.h"

#include <sys/mman.h>

int main(void) {
  start();
  char* orders = mmap(NULL, 16, PROT_READ | PROT_WRITE, MAP_SHARED, open("orders", O_RDWR), 0);
  gate("a");
  char last[4096];
  snprintf(last, sizeof last, "%s/b", getenv("GATES"));
  while (orders[0] == 'n' && access(last, F_OK) != 0) usleep(10000);
  usleep(10000);
  dprintf(open("obeyed", O_WRONLY | O_CREAT, 0644), "%.16s", orders);
  memcpy(orders, "none           ", 15);
  gate("b");
  return MPI_Finalize();
}
