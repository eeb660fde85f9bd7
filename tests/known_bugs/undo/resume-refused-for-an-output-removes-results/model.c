#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  puts("running"), fflush(stdout);
  while (access("go", F_OK) != 0) usleep(10000);
  FILE* file = fopen("result", "w");
  fputs("42\n", file), fclose(file);
  MPI_Finalize();
}
