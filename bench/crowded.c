// What waiting costs when ranks share cores. Portable: build it with any mpicc.
//
//   allreduce  8 bytes, back to back
//   step       uneven work of up to 200 us, halos of 8 KiB with four neighbours, and an allreduce
//   busy       the allreduce among one rank in four, while the others compute
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { halo_length = 1024, neighbours = 4 };

static int rank, size;

static void work(long rounds) {
  for (volatile long round = 0; round < rounds; round = round + 1) continue;
}

static void allreduce(MPI_Comm comm, int number) {
  int members = 0;
  MPI_Comm_size(comm, &members);
  long sum = number;
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_LONG, MPI_SUM, comm);
  if (sum != (long)number * members) MPI_Abort(comm, 1);
}

static void step(MPI_Comm comm, int number) {
  static double outgoing[halo_length], incoming[neighbours][halo_length];
  const int offsets[neighbours] = {1, size - 1, 3 % size, size - 3 % size};
  MPI_Request requests[2 * neighbours];
  MPI_Status statuses[2 * neighbours];
  work((rank * 7919L + number * 104729L) % 100000);
  outgoing[0] = number;
  for (int side = 0; side < neighbours; ++side) {
    const int peer = (rank + offsets[side]) % size;
    MPI_Irecv(incoming[side], halo_length, MPI_DOUBLE, peer, side ^ 1, comm, &requests[side]);
    MPI_Isend(outgoing, halo_length, MPI_DOUBLE, peer, side, comm, &requests[neighbours + side]);
  }
  MPI_Waitall(2 * neighbours, requests, statuses);
  for (int side = 0; side < neighbours; ++side) {
    if (incoming[side][0] != number) MPI_Abort(comm, 1);
  }
  allreduce(comm, number);
}

static int ascending(const void* one, const void* other) {
  return (*(const double*)one > *(const double*)other) -
         (*(const double*)one < *(const double*)other);
}

static void measure(const char* name, void (*action)(MPI_Comm, int), MPI_Comm comm, int count) {
  double* seconds = malloc(count * sizeof *seconds);
  double total = 0;
  for (int number = -count / 10; number < count; ++number) {
    const double start = MPI_Wtime();
    action(comm, abs(number));
    if (number >= 0) total += seconds[number] = MPI_Wtime() - start;
  }
  qsort(seconds, count, sizeof *seconds, ascending);
  if (rank == 0) {
    printf("%-9s mean_us=%-9.1f median_us=%.1f\n", name, total / count * 1e6,
           seconds[count / 2] * 1e6);
  }
  free(seconds);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  measure("allreduce", allreduce, MPI_COMM_WORLD, 2000);
  measure("step", step, MPI_COMM_WORLD, 500);

  MPI_Comm quarter;
  MPI_Comm_split(MPI_COMM_WORLD, rank % 4 == 0, rank, &quarter);
  if (rank % 4 == 0) measure("busy", allreduce, quarter, 1000);
  MPI_Request everyone;
  MPI_Ibarrier(MPI_COMM_WORLD, &everyone);
  for (int done = 0; !done; MPI_Test(&everyone, &done, MPI_STATUS_IGNORE)) work(20000000);
  MPI_Comm_free(&quarter);
  return MPI_Finalize();
}
