// Each rank holds 24 MiB, and has a thread that only computes, one that waits, and a worker.
// It aborts at any sign that one of them was stopped, and ends once the file `stop` exists.
//
//   notices_stops [saves]
//
// With an argument, it saves its memory once through tocsin/recovery.h. If $HOLDS_ZEROS is set,
// that memory is all zeros.
#include <mpi.h>
#include <sys/epoll.h>
#include <sys/wait.h>
#include <tocsin/recovery.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <thread>
#include <vector>

namespace {

[[noreturn]] void compute() {
  for (std::atomic<long> count = 0;;) ++count;
}

[[noreturn]] void wait_for_nothing() {
  epoll_event event{};
  ::epoll_wait(::epoll_create1(0), &event, 1, -1);
  std::abort();
}

std::vector<std::uint64_t> make_state(int rank) {
  std::vector<std::uint64_t> state(3 << 20);
  if (std::getenv("HOLDS_ZEROS") == nullptr) std::ranges::generate(state, std::mt19937_64(rank));
  return state;
}

}  // namespace

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Comm comm = MPI_COMM_WORLD;
  MPI_Init(&argc, &argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  if (argc > 1) tocsin_start(TOCSIN_REPAIR, nullptr, &comm);
  MPI_Comm_rank(comm, &rank);
  std::signal(SIGCONT, [](int) { std::abort(); });
  std::signal(SIGCHLD, [](int) { std::abort(); });
  const pid_t worker = ::fork();
  if (worker == 0) {
    for (;; ::usleep(1000)) continue;
  }
  std::thread(compute).detach();
  std::thread(wait_for_nothing).detach();

  std::vector<std::uint64_t> state = make_state(rank);
  if (argc > 1) {
    tocsin_protect(rank, state.data(), state.size() * sizeof state[0]);
    std::int64_t version = TOCSIN_NO_VERSION;
    if (tocsin_restore(comm, &version) != 0 || tocsin_checkpoint(comm, 1) != 0 ||
        tocsin_wait(comm, TOCSIN_IN_MEMORY) != 0)
      std::abort();
  }
  std::printf("holding rank=%d\n", rank);
  for (int stops = 0; stops == 0; ::usleep(10'000)) {
    stops = ::access("stop", F_OK) == 0 ? 1 : 0;
    MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, comm);
  }
  if (state != make_state(rank)) std::abort();
  std::signal(SIGCHLD, SIG_DFL);
  ::kill(worker, SIGKILL);
  ::waitpid(worker, nullptr, 0);
  std::printf("passed rank=%d\n", rank);
  return MPI_Finalize();
}
