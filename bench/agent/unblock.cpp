// The time from a kill until the last rank that waits for the victim is out of its call.
//
// Usage: mpiexec -n RANKS --local-nodes NODES unblock CRASHES [busy]
// Rank 0 kills the last rank, again and again. With `busy`, three ranks in four compute meanwhile.
// All nodes must be on one machine.
#include <mpi.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <vector>

namespace {

double now_ms() {
  using namespace std::chrono_literals;
  return std::chrono::steady_clock::now().time_since_epoch() / 1.0ms;
}

}  // namespace

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  MPI_Comm living = MPI_COMM_WORLD;
  MPI_Comm_set_errhandler(living, MPI_ERRORS_RETURN);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(living, &rank);
  MPI_Comm_size(living, &size);
  const bool computes = count > 2 && rank % 4 != 0;

  std::vector<double> delays;
  for (int left = std::atoi(arguments[1]); left > 0; --left) {
    const int victim = --size;
    int pid = ::getpid();
    MPI_Bcast(&pid, 1, MPI_INT, victim, living);
    MPI_Barrier(living);
    const double began = now_ms();
    double killed = 0;
    double unblocked = 0;
    if (rank == 0) {
      ::usleep(50'000);
      killed = now_ms();
      ::kill(pid, SIGKILL);
    }
    if (rank == victim) ::pause();
    if (computes) {
      while (now_ms() < began + 150) continue;
    } else {
      MPI_Recv(nullptr, 0, MPI_INT, victim, 0, living, MPI_STATUS_IGNORE);
      unblocked = now_ms();
      ::usleep(20'000);  // So that the shrink does not compete with those still waking.
    }
    MPIX_Comm_shrink(living, &living);
    MPI_Allreduce(MPI_IN_PLACE, &unblocked, 1, MPI_DOUBLE, MPI_MAX, living);
    delays.push_back(unblocked - killed);
  }
  std::ranges::sort(delays);
  if (rank == 0) {
    std::printf("median %.2f ms, worst %.2f ms\n", delays[delays.size() / 2], delays.back());
  }
  MPI_Finalize();
}
