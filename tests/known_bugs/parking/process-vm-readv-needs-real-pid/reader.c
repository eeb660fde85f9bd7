#include "gate.h"

#include <sys/uio.h>

int main(void) {
  int source = 7, copy = 0;
  start();
  gate("saved");
  gate("read");
  struct iovec from = {&source, sizeof source}, to = {&copy, sizeof copy};
  if (process_vm_readv(getpid(), &to, 1, &from, 1, 0) < 0) perror("process_vm_readv");
  MPI_Finalize();
  return copy != source;
}
