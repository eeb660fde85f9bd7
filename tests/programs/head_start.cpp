// Rank 1 turns to the other hosts as soon as it has started, and nobody turns to it first.
//
//   head_start send|spawn
#include <mpi.h>

#include <cstdio>
#include <string_view>

int main(int argc, char** argv) {
  int rank = 0;
  int size = 0;
  MPI_Comm inter = MPI_COMM_NULL;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_get_parent(&inter);
  const bool is_child = inter != MPI_COMM_NULL;
  if (!is_child && rank == 1 && std::string_view(argv[1]) == "spawn") {
    MPI_Comm_spawn(argv[0], argv + 1, size, MPI_INFO_NULL, 0, MPI_COMM_SELF, &inter,
                   MPI_ERRCODES_IGNORE);
  }
  for (int peer = 0; rank == 1 && peer < size; ++peer) {
    if (peer != rank) MPI_Send(nullptr, 0, MPI_INT, peer, 0, MPI_COMM_WORLD);
  }
  if (rank != 1) MPI_Recv(nullptr, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (inter != MPI_COMM_NULL) MPI_Comm_disconnect(&inter);
  std::printf("%s rank=%d\n", is_child ? "child" : "passed", rank);
  return MPI_Finalize();
}
