// Latency and bandwidth between ranks 0 and 1. Portable: build it with any mpicc.
// Each figure is the median of several batches, which keeps a noisy machine out of it.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { batches = 21, window = 32, size_max = 1 << 22 };

static int rank;
static char *outgoing, *fresh, *incoming;

static void ping_pong(int size) {
  if (rank == 0) MPI_Send(outgoing, size, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
  MPI_Recv(incoming, size, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 1) MPI_Send(outgoing, size, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
}

// As in a real program, each side has just written what it sends. The time includes that.
static void fresh_ping_pong(int size) {
  for (int turn = 0; turn < 2; ++turn) {
    if (turn == rank) {
      memcpy(fresh, outgoing, size);
      MPI_Send(fresh, size, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD);
    } else {
      MPI_Recv(incoming, size, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
  }
}

static void stream(int size) {
  MPI_Request requests[window];
  MPI_Status statuses[window];
  for (int index = 0; index < window; ++index) {
    if (rank == 0) MPI_Isend(outgoing, size, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &requests[index]);
    if (rank == 1) MPI_Irecv(incoming, size, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &requests[index]);
  }
  MPI_Waitall(window, requests, statuses);
  if (rank == 0) MPI_Recv(NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 1) MPI_Send(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
}

static int ascending(const void* one, const void* other) {
  return (*(const double*)one > *(const double*)other) -
         (*(const double*)one < *(const double*)other);
}

static double median_seconds(void (*step)(int), int size, int repeats) {
  double seconds[batches];
  memset(incoming, 0, size);
  for (int batch = 0; batch < batches; ++batch) {
    const double start = MPI_Wtime();
    for (int repeat = 0; repeat < repeats; ++repeat) step(size);
    seconds[batch] = (MPI_Wtime() - start) / repeats;
  }
  if (rank == 1 && memcmp(incoming, outgoing, size) != 0) MPI_Abort(MPI_COMM_WORLD, 1);
  qsort(seconds, batches, sizeof *seconds, ascending);
  return seconds[batches / 2];
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  outgoing = aligned_alloc(4096, size_max);
  fresh = aligned_alloc(4096, size_max);
  incoming = aligned_alloc(4096, size_max);
  for (int index = 0; index < size_max; ++index) outgoing[index] = (char)(index % 251);

  const int sizes[] = {8, 1 << 10, 1 << 14, 1 << 16, 1 << 18, 1 << 20, size_max};
  for (size_t index = 0; rank < 2 && index < sizeof sizes / sizeof *sizes; ++index) {
    const int size = sizes[index];
    const int repeats = 4 + 2000 / (1 + size / 4096);
    const double one_way = median_seconds(ping_pong, size, repeats) / 2;
    const double streamed = median_seconds(stream, size, 1 + repeats / window) / window;
    const double written = median_seconds(fresh_ping_pong, size, repeats) / 2;
    if (rank != 0) continue;
    printf("bytes=%-8d one_way_us=%-9.3f streamed_us=%-9.3f fresh_one_way_us=%.3f\n", size,
           one_way * 1e6, streamed * 1e6, written * 1e6);
  }
  free(outgoing);
  free(fresh);
  free(incoming);
  return MPI_Finalize();
}
