/* Each rank adds a byte to a file of its own every 100 ms, and needs no other rank for that. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank = 0;
  char name[32];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(name, "ticks.%d", rank);
  FILE* file = fopen(name, "w");
  while (file && fputc('.', file) != EOF && fflush(file) == 0) usleep(100000);
  return 1;
}
