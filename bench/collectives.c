/* Times collectives back to back, and checks the sums. Runs on any MPI.
 *
 * Usage: collectives SECONDS NAME:BYTES...     such as: collectives 1 allreduce:8 bcast:1048576
 * Prints the least, the median and the 90th percentile of many short batches, in microseconds a
 * call. On a shared machine the least is the figure to compare. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { batches_max = 100000 };

static int rank, size;
static double *sent, *received;

static void call(const char* name, int count) {
  const MPI_Comm world = MPI_COMM_WORLD;
  if (strcmp(name, "allreduce") == 0) {
    MPI_Allreduce(sent, received, count, MPI_DOUBLE, MPI_SUM, world);
    if (received[count - 1] != size * (size - 1) / 2) MPI_Abort(world, 99);
  } else if (strcmp(name, "barrier") == 0) {
    MPI_Barrier(world);
  } else if (strcmp(name, "bcast") == 0) {
    MPI_Bcast(received, count, MPI_DOUBLE, 0, world);
  } else if (strcmp(name, "reduce") == 0) {
    MPI_Reduce(sent, received, count, MPI_DOUBLE, MPI_SUM, 0, world);
  } else if (strcmp(name, "allgather") == 0) {
    MPI_Allgather(sent, count, MPI_DOUBLE, received, count, MPI_DOUBLE, world);
  } else if (strcmp(name, "alltoall") == 0) {
    MPI_Alltoall(sent, count, MPI_DOUBLE, received, count, MPI_DOUBLE, world);
  } else if (strcmp(name, "reduce_local") == 0) {
    MPI_Reduce_local(sent, received, count, MPI_DOUBLE, MPI_SUM);
  } else {
    fprintf(stderr, "collectives: no collective is named %s\n", name);
    MPI_Abort(world, 2);
  }
}

/* Seconds a call, at the slowest rank. */
static double time_batch(const char* name, int count, int calls) {
  const double start = MPI_Wtime();
  for (int left = calls; left > 0; --left) call(name, count);
  double each = (MPI_Wtime() - start) / calls;
  MPI_Allreduce(MPI_IN_PLACE, &each, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return each;
}

static int ascending(const void* one, const void* other) {
  return (*(const double*)one > *(const double*)other) -
         (*(const double*)one < *(const double*)other);
}

static void measure(const char* name, int bytes, double seconds) {
  static double times[batches_max];
  const int count = bytes / 8;
  const int has_blocks = strcmp(name, "allgather") == 0 || strcmp(name, "alltoall") == 0;
  const size_t room = (size_t)count * (has_blocks ? size : 1) + 1;
  sent = malloc(room * sizeof *sent);
  received = calloc(room, sizeof *received);
  for (size_t index = 0; index < room; ++index) sent[index] = rank;

  const int calls = bytes <= 16384 ? 50 : 4;
  time_batch(name, count, calls);
  int batches = 0;
  for (double spent = 0; spent < seconds && batches < batches_max; ++batches) {
    times[batches] = time_batch(name, count, calls);
    spent += times[batches] * calls;
  }
  qsort(times, batches, sizeof *times, ascending);
  if (rank == 0) {
    printf("%s bytes=%d ranks=%d least=%.2f median=%.2f p90=%.2f\n", name, bytes, size,
           times[0] * 1e6, times[batches / 2] * 1e6, times[batches * 9 / 10] * 1e6);
  }
  free(sent);
  free(received);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int index = 2; index < argc; ++index) {
    char name[32] = "";
    int bytes = 8;
    sscanf(argv[index], "%31[^:]:%d", name, &bytes);
    measure(name, bytes, atof(argv[1]));
  }
  MPI_Finalize();
}
