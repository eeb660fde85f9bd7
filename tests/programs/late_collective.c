/* Rank 0 makes its first collective call once the file `go` exists, while the others wait in
 * theirs. From then on the host has two cores, as after a move. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

extern long __sysconf(int name); /* The C library's own. */

static int has_moved;

/* A sanitizer calls this too, before it is ready to check anything. */
__attribute__((visibility("default"), no_sanitize("address", "thread", "undefined"))) long sysconf(
    int name) {
  return name == _SC_NPROCESSORS_CONF ? (has_moved ? 2 : 64) : __sysconf(name);
}

int main(int argc, char** argv) {
  static int ones[2048], sums[2048];
  int rank = 0, size = 0, count = 2048, wrong = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  while (rank == 0 && access("go", F_OK) != 0) usleep(10000);
  has_moved = rank == 0;
  MPI_Bcast(&count, 1, MPI_INT, 0, MPI_COMM_WORLD);
  for (int index = 0; index < count; ++index) ones[index] = 1;
  MPI_Allreduce(ones, sums, count, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  for (int index = 0; index < count; ++index) wrong += sums[index] != size;
  if (wrong > 0) MPI_Abort(MPI_COMM_WORLD, 3);
  return MPI_Finalize();
}
