#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  int* data = malloc(6 << 20);
  MPI_Init(0, 0);
  for (int i = 0; i < 6 << 18; ++i) data[i] = mrand48();
  for (;; usleep(10000)) MPI_Barrier(MPI_COMM_WORLD);
}
