/* Divides 64 tiles for each original rank, "cyclic" or "block" as argv[1] says. The last four ranks
   die once a checkpoint is confirmed. The survivors divide the tiles anew, restore and check them.
 */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tocsin/recovery.h>

enum { words = 4096 };
static uint64_t value(uint64_t tile, uint64_t i) {
  return (tile * words + i + 1) * 0x9e3779b97f4a7c15;
}

int main(int argc, char** argv) {
  MPI_Comm comm;
  int first_size, rank, size, error;
  int64_t version;
  MPI_Init(&argc, &argv);
  MPI_Comm_size(MPI_COMM_WORLD, &first_size);
  const int tiles = 64 * first_size, cyclic = !strcmp(argv[1], "cyclic");
  uint64_t** data = calloc(tiles, sizeof *data);
  tocsin_start(TOCSIN_SHRINK, NULL, &comm);
  do {
    MPI_Comm_rank(comm, &rank), MPI_Comm_size(comm, &size);
    tocsin_unprotect_all();
    for (int t = 0; t < tiles; ++t) {
      free(data[t]);
      data[t] = (cyclic ? t % size : t * size / tiles) == rank ? calloc(words, 8) : NULL;
      if (data[t]) tocsin_protect(t, data[t], words * 8);
    }
    if ((error = tocsin_restore(comm, &version))) continue;
    for (int t = 0; t < tiles; ++t) {
      for (int i = 0; data[t] && i < words; ++i) {
        if (size == first_size) data[t][i] = value(t, i);
        if (data[t][i] != value(t, i)) MPI_Abort(comm, 9);
      }
    }
    if (size == first_size) {
      if (!(error = tocsin_checkpoint(comm, 1))) error = tocsin_wait(comm, TOCSIN_IN_MEMORY);
      if (!error) MPI_Barrier(comm);
    }
    if (size > first_size - 4 && rank >= first_size - 4) raise(SIGKILL);
    if (!error) error = MPI_Barrier(comm);
  } while ((error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN);
  if (rank == 0) printf("size=%d %s\n", size, error ? tocsin_error_text() : "right");
  MPI_Finalize();
  return error != MPI_SUCCESS;
}
