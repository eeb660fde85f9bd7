// Spawns one worker and, once a file named `go` exists, WORKERS more. Each batch is merged with
// the parents, sums over all, and exits. The parents keep a communicator that a worker has split
// off.
//
// Usage: two_batches WORKERS
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static MPI_Comm meet(MPI_Comm others, int is_worker) {
  MPI_Comm all = MPI_COMM_NULL;
  MPI_Comm parents = MPI_COMM_NULL;
  int rank = 0;
  int size = 0;
  int sum = 0;
  const int one = 1;
  MPI_Intercomm_merge(others, !is_worker, &all);
  MPI_Comm_rank(all, &rank);
  MPI_Comm_size(all, &size);
  MPI_Reduce(&one, &sum, 1, MPI_INT, MPI_SUM, size - 1, all);
  if (rank == size - 1) printf("batch sum=%d\n", sum);
  fflush(stdout);
  MPI_Comm_split(all, is_worker ? MPI_UNDEFINED : 0, 0, &parents);
  MPI_Comm_free(&all);
  MPI_Comm_disconnect(&others);
  return parents;
}

static MPI_Comm employ(char* program, int count) {
  MPI_Comm workers = MPI_COMM_NULL;
  MPI_Comm_spawn(program, MPI_ARGV_NULL, count, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &workers,
                 MPI_ERRCODES_IGNORE);
  return meet(workers, 0);
}

int main(int count, char** arguments) {
  MPI_Comm parents = MPI_COMM_NULL;
  MPI_Init(&count, &arguments);
  MPI_Comm_get_parent(&parents);
  if (parents != MPI_COMM_NULL) {
    meet(parents, 1);
    return MPI_Finalize();
  }
  MPI_Comm first = employ(arguments[0], 1);
  while (access("go", F_OK) != 0) usleep(1000);
  MPI_Barrier(employ(arguments[0], atoi(arguments[1])));
  MPI_Barrier(first);
  return MPI_Finalize();
}
