/* traffic PATTERN BYTES: exchanges checked messages until a file "stop" appears.
 * ring: to the next rank. gather: from all to rank 0. all: between all. chain: from rank 1 to rank
 * 0. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static const char* pattern;
static int rank, size;

static int sends(int from, int to) {
  if (!strcmp(pattern, "ring")) return to == (from + 1) % size;
  if (!strcmp(pattern, "gather")) return to == 0 && from != 0;
  if (!strcmp(pattern, "chain")) return to == 0 && from == 1;
  return from != to;
}

static unsigned word(long step, int from, long index) {
  return (step * 7919 + from * 104729 + index) * 2654435761u;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  pattern = argv[1];
  const long words = atol(argv[2]) / 4;
  unsigned *out = malloc(4 * words), *in = malloc(4 * words * size);
  MPI_Request* requests = malloc(2 * size * sizeof *requests);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("running"), fflush(stdout);
  for (long step = 1, stop = 0; !stop; ++step) {
    int count = 0;
    for (long i = 0; i < words; ++i) out[i] = word(step, rank, i);
    for (int peer = 0; peer < size; ++peer) {
      if (sends(peer, rank))
        MPI_Irecv(in + peer * words, words, MPI_UNSIGNED, peer, 0, MPI_COMM_WORLD,
                  &requests[count++]);
      if (sends(rank, peer))
        MPI_Isend(out, words, MPI_UNSIGNED, peer, 0, MPI_COMM_WORLD, &requests[count++]);
    }
    MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
    for (int peer = 0; peer < size; ++peer) {
      for (long i = 0; sends(peer, rank) && i < words; ++i) {
        if (in[peer * words + i] != word(step, peer, i))
          puts("WRONG data"), fflush(stdout), MPI_Abort(MPI_COMM_WORLD, 3);
      }
    }
    if (rank == 0) {
      const int file = open("steps", O_WRONLY | O_CREAT, 0644);
      dprintf(file, "%12ld", step), close(file);
      stop = access("stop", F_OK) == 0;
    }
    usleep(20000);
    MPI_Bcast(&stop, 1, MPI_LONG, 0, MPI_COMM_WORLD);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("all data was right");
  return MPI_Finalize();
}
