/* Two ranks start many nonblocking sends to each other, run one epoch of post and start, and then
 * receive. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { length = 32 << 10 };

int main(int argc, char** argv) {
  static char sent[length], received[length];
  int count = atoi(argv[1]), rank, *cell;
  MPI_Request* requests = malloc(count * sizeof *requests);
  MPI_Group world, partner;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int other = 1 - rank;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 1, &other, &partner);
  MPI_Win_allocate(sizeof *cell, sizeof *cell, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &window);
  for (int i = 0; i < count; ++i)
    MPI_Isend(sent, length, MPI_CHAR, other, 0, MPI_COMM_WORLD, &requests[i]);
  MPI_Barrier(MPI_COMM_WORLD);

  puts("posting"), fflush(stdout);
  MPI_Win_post(partner, 0, window);
  puts("posted"), fflush(stdout);
  MPI_Win_start(partner, 0, window);
  MPI_Put(&rank, 1, MPI_INT, other, 0, 1, MPI_INT, window);
  MPI_Win_complete(window);
  MPI_Win_wait(window);

  for (int i = 0; i < count; ++i)
    MPI_Recv(received, length, MPI_CHAR, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  for (int i = 0; i < count; ++i) MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
  int is_right = *cell == other;
  MPI_Win_free(&window);
  MPI_Finalize();
  return !is_right;
}
