// Stops moving in the way that is named, for `tocsin status` to explain. Goes on once the file `go`
// exists, if it can.
#include <mpi.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string>

namespace {

void stay_out_of_mpi() {
  while (access("go", F_OK) != 0) usleep(20'000);
}

}  // namespace

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const std::string way = arguments[1];
  const int laggard = count > 2 ? std::atoi(arguments[2]) : -1;
  std::puts("running");
  std::fflush(stdout);

  // A communicator that is much used combines in shared memory, where no receive is posted.
  for (int left = way == "barrier" ? 100 : 0; left > 0; --left) MPI_Barrier(MPI_COMM_WORLD);

  int value = 1;
  if (way == "idle" || rank == laggard) stay_out_of_mpi();
  if (way == "allreduce") {
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  } else if (way == "barrier") {
    MPI_Barrier(MPI_COMM_WORLD);
  } else if (way == "agree") {
    MPIX_Comm_agree(MPI_COMM_WORLD, &value);
  } else if (way == "send") {
    if (rank != laggard) MPI_Ssend(&value, 1, MPI_INT, laggard, 0, MPI_COMM_WORLD);
    for (int left = rank == laggard ? size - 1 : 0; left > 0; --left) {
      MPI_Recv(&value, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
  } else if (way == "deadlock") {  // Ranks 1 to 3 wait in a circle, and the others for rank 1.
    const int source = rank == 1 || rank == 2 ? rank + 1 : 1;
    MPI_Recv(&value, 1, MPI_INT, source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Finalize();
}
