// Every rank sends to every other at once, while the odd ranks are still busy outside MPI.
#include <mpi.h>
#include <unistd.h>

#include <vector>

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (rank % 2 == 1) ::sleep(1);

  std::vector<int> heard(size, -1);
  std::vector<MPI_Request> requests;
  for (int peer = 0; peer < size; ++peer) {
    MPI_Irecv(&heard[peer], 1, MPI_INT, peer, 0, MPI_COMM_WORLD, &requests.emplace_back());
    MPI_Isend(&rank, 1, MPI_INT, peer, 0, MPI_COMM_WORLD, &requests.emplace_back());
  }
  for (MPI_Request& request : requests) MPI_Wait(&request, MPI_STATUS_IGNORE);
  for (int peer = 0; peer < size; ++peer) {
    if (heard[peer] != peer) MPI_Abort(MPI_COMM_WORLD, 99);
  }
  MPI_Finalize();
}
