/* gather PIECES: every rank on another node sends rank 0 one MiB, in that many messages. Rank 0
 * counts what has arrived in "steps". */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  int rank, size, local, index;
  MPI_Comm node;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Comm_size(node, &local);
  const int pieces = atoi(argv[1]), bytes = (1 << 20) / pieces, count = (size - local) * pieces;
  char* data = calloc(count, bytes);
  if (rank == 0) {
    MPI_Request* requests = malloc(count * sizeof *requests);
    for (int i = 0; i < count; ++i)
      MPI_Irecv(data + (size_t)i * bytes, bytes, MPI_CHAR, local + i / pieces, 0, MPI_COMM_WORLD,
                &requests[i]);
    puts("running"), fflush(stdout);
    for (int done = 1; done <= count; ++done) {
      MPI_Waitany(count, requests, &index, MPI_STATUS_IGNORE);
      FILE* file = fopen("steps", "w");
      fprintf(file, "%d", done / pieces), fclose(file);
    }
    puts("the job is done");
  }
  for (int i = 0; rank >= local && i < pieces; ++i)
    MPI_Send(data, bytes, MPI_CHAR, 0, 0, MPI_COMM_WORLD);
  return MPI_Finalize();
}
