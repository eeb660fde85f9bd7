// Hangs in the way named on the command line, for `tocsin status` to explain. Continues once the
// file `go` exists, if it can.
#include <mpi.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>

namespace {

void stay_out_of_mpi() {
  while (access("go", F_OK) != 0) usleep(20'000);
}

}  // namespace

int main(int count, char** arguments) {
  const std::string way = arguments[1];
  int level = way == "listener" ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE;
  MPI_Init_thread(&count, &arguments, level, &level);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int straggler = count > 2 ? std::atoi(arguments[2]) : -1;
  std::puts("running");
  std::fflush(stdout);

  // A heavily used communicator switches to shared-memory reduction, where no receive is posted.
  for (int left = way == "barrier" ? 100 : 0; left > 0; --left) MPI_Barrier(MPI_COMM_WORLD);

  int value = 1;
  if (way == "idle" || rank == straggler) stay_out_of_mpi();
  if (way == "allreduce") {
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  } else if (way == "barrier") {
    MPI_Barrier(MPI_COMM_WORLD);
  } else if (way == "agree") {
    MPIX_Comm_agree(MPI_COMM_WORLD, &value);
  } else if (way == "send") {
    if (rank != straggler) MPI_Ssend(&value, 1, MPI_INT, straggler, 0, MPI_COMM_WORLD);
    for (int left = rank == straggler ? size - 1 : 0; left > 0; --left) {
      MPI_Recv(&value, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
  } else if (way == "workers") {  // Two ranks progress slowly, and the others wait for them.
    for (int done = 0; done == 0 && rank >= size - 2; usleep(700'000)) {
      const int other = rank == size - 1 ? size - 2 : size - 1;
      done = access("go", F_OK) == 0 ? 1 : 0;
      if (rank < other) MPI_Ssend(&done, 1, MPI_INT, other, 0, MPI_COMM_WORLD);
      if (rank > other) MPI_Recv(&done, 1, MPI_INT, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      if (rank > other) std::puts("step");
    }
    MPI_Barrier(MPI_COMM_WORLD);
  } else if (way == "listener") {  // One thread of each rank waits while another works.
    std::thread listener(MPI_Recv, nullptr, 0, MPI_INT, rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int done = 0; done == 0; usleep(10'000)) {
      done = access("go", F_OK) == 0 ? 1 : 0;
      MPI_Allreduce(MPI_IN_PLACE, &done, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    MPI_Send(nullptr, 0, MPI_INT, rank, 0, MPI_COMM_WORLD);
    listener.join();
  } else if (way == "deadlock") {  // Ranks 1 to 3 wait in a cycle, and the others for rank 1.
    const int source = rank == 1 || rank == 2 ? rank + 1 : 1;
    MPI_Recv(&value, 1, MPI_INT, source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  // A death that no survivor hears of would fail the job.
  if (way == "idle") MPIX_Comm_agree(MPI_COMM_WORLD, &value);
  MPI_Finalize();
}
