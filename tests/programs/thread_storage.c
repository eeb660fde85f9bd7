// A program with as much thread-local storage as a model's threadprivate arrays take.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static _Thread_local volatile char work[3 << 20];

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  work[0] = 1;
  while (access("stop", F_OK) != 0) usleep(10000);
  MPI_Finalize();
  printf("passed rank=%d\n", work[0] - 1);
  return 0;
}
