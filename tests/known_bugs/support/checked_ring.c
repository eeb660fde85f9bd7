/* An ordinary program. Usage: ring STOP_FILE WORDS MICROSECONDS. Ranks pass checked messages round
 * a ring until the file exists. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, size, words = atoi(argv[2]);
  long *out = malloc(8 * words), *in = malloc(8 * words);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (long step = 0, stop = 0; !stop; step++) {
    int from = (rank + size - 1) % size, count = 1 + step * 7919 % words;
    for (int i = 0; i < count; i++) out[i] = (step * size + rank) * 1000003 + i;
    MPI_Sendrecv(out, count, MPI_LONG, (rank + 1) % size, 0, in, count, MPI_LONG, from, 0,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int i = 0; i < count; i++)
      if (in[i] != (step * size + from) * 1000003 + i) printf("WRONG step %ld\n", step), i = count;
    stop = access(argv[1], F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_LONG, MPI_MAX, MPI_COMM_WORLD);
    if (rank == 0) printf("step %ld\n", step);
    usleep(atoi(argv[3]));
  }
  return MPI_Finalize();
}
