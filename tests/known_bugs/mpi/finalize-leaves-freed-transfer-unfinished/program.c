// Rank 0 sends a long message, and rank 1 receives it. Both free their requests, and finalize.
// Rank 1 then looks at its buffer. With an argument, both wait for their requests instead.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char** argv) {
  enum { size = 100 << 20 };
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  char* buffer = malloc(size);
  memset(buffer, rank == 0 ? 7 : 1, size);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Request request;
  if (rank == 0)
    MPI_Isend(buffer, size, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &request);
  else
    MPI_Irecv(buffer, size, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &request);
  if (argc > 1)
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  else
    MPI_Request_free(&request);
  if (MPI_Finalize() != MPI_SUCCESS) return 3;
  long wrong = 0;
  for (long at = 0; at < size; ++at) wrong += buffer[at] != 7;
  if (rank == 1) printf("wrong %ld\n", wrong);
  return 0;
}
