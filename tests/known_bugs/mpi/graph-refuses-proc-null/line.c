#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(void) {
  int rank, got[2] = {99, 99};
  MPI_Comm graph;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int next[2] = {(rank + 2) % 3, (rank + 1) % 3};
  if (!getenv("CONTROL") && rank != 1) next[rank / 2] = MPI_PROC_NULL;
  MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 2, next, MPI_UNWEIGHTED, 2, next, MPI_UNWEIGHTED,
                                 MPI_INFO_NULL, 0, &graph);
  MPI_Neighbor_allgather(&rank, 1, MPI_INT, got, 1, MPI_INT, graph);
  int is_right = 1;
  for (int side = 0; side < 2; ++side)
    is_right &= got[side] == (next[side] == MPI_PROC_NULL ? 99 : next[side]);
  puts(is_right ? "right" : "wrong");
  return MPI_Finalize();
}
