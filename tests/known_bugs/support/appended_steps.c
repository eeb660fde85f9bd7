/* Each rank appends its step to FOLDER/part.RANK, opening it each time, until GATES/stop exists.
 * It then counts the lines. Usage: steps GATES FOLDER */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  char path[4096], gate[4096];
  int rank, stop = 0, step = 0, lines = 0, number, is_in_order = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(path, "%s/part.%d", argv[2], rank), sprintf(gate, "%s/stop", argv[1]);
  while (!stop) {
    FILE* file = fopen(path, "a");
    if (!file) perror(path), MPI_Abort(MPI_COMM_WORLD, 9);
    fprintf(file, "%d\n", ++step), fclose(file);
    usleep(20000);
    stop = access(gate, F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  for (FILE* file = fopen(path, "r"); fscanf(file, "%d", &number) == 1;)
    is_in_order &= number == ++lines;
  printf("%s: rank %d took %d steps, and its file has %d lines\n",
         is_in_order && lines == step ? "right" : "WRONG", rank, step, lines);
  return MPI_Finalize();
}
