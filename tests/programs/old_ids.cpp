// Ranks that use each other's ids across a rollback.
#include <pthread.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <fstream>
#include <thread>

#include "scenario.hpp"

namespace {

using namespace scenario;

void await_rollback() {
  std::printf("ready rank=%d\n", world_rank);
  std::fflush(stdout);
  while (access("stop", F_OK) != 0) usleep(10'000);
}

std::vector<pid_t> pids_of_all() {
  std::vector<pid_t> pids(world_size);
  const pid_t own = getpid();
  MPI_Allgather(&own, 1, MPI_INT, pids.data(), 1, MPI_INT, MPI_COMM_WORLD);
  return pids;
}

std::string link_of(const std::string& path) {
  std::array<char, 4096> target{};
  return readlink(path.c_str(), target.data(), target.size() - 1) > 0 ? target.data() : "";
}

// Each rank signals the next, and looks for it in /proc.
void neighbors() {
  static volatile std::sig_atomic_t signal_count = 0;
  std::signal(SIGURG, [](int) { signal_count = signal_count + 1; });
  const int next_rank = (world_rank + 1) % world_size;
  const pid_t next = pids_of_all()[next_rank];
  CHECK(dup2(open("/dev/null", O_RDONLY), 100 + world_rank) >= 0);
  await_rollback();

  const std::string folder = "/proc/" + std::to_string(next);
  const std::string mark = folder + "/fd/" + std::to_string(100 + next_rank);
  CHECK(link_of(mark) == "/dev/null");
  CHECK(link_of("/proc/" + std::to_string(getpid()) + "/exe") == link_of("/proc/self/exe"));
  CHECK_EQ(std::system(("test -e " + mark + " -a $PPID = " + std::to_string(getpid())).c_str()), 0);
  pid_t shown = 0;
  std::ifstream(folder + "/stat") >> shown;
  CHECK_EQ(shown, next);
  cpu_set_t cores;
  CHECK(kill(next, 0) == 0 && sched_getaffinity(next, sizeof cores, &cores) == 0);
  CHECK_EQ(kill(next, SIGURG), 0);
  while (signal_count == 0) usleep(1000);
  MPI_Barrier(MPI_COMM_WORLD);
  CHECK_EQ(signal_count, 1);
}

// Rank 0 holds a mutex, and rank 1 has the kernel give that rank's old id to a thread and a child.
void shared_mutex() {
  pthread_mutex_t* mutex = nullptr;
  MPI_Win window = MPI_WIN_NULL;
  MPI_Aint size = world_rank == 0 ? sizeof *mutex : 0;
  int unit = 1;
  MPI_Win_allocate_shared(size, unit, MPI_INFO_NULL, MPI_COMM_WORLD, &mutex, &window);
  MPI_Win_shared_query(window, 0, &size, &unit, &mutex);
  if (world_rank == 0) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_RECURSIVE);
    pthread_mutex_init(mutex, &attributes);
    pthread_mutex_lock(mutex);
  }
  const pid_t owner = pids_of_all()[0];
  await_rollback();
  const auto choose_next_id = [&] { std::ofstream("/proc/sys/kernel/ns_last_pid") << owner - 1; };
  for (int round = 0; world_rank == 1 && round < 10; ++round) {
    choose_next_id();
    std::thread([&] {
      CHECK_EQ(pthread_mutex_trylock(mutex), EBUSY);
      CHECK_EQ(pthread_kill(pthread_self(), 0), 0);
    }).join();
    choose_next_id();
    const pid_t child = fork();
    if (child == 0) _exit(pthread_mutex_trylock(mutex) == EBUSY && raise(SIGURG) == 0 ? 0 : 1);
    int status = -1;
    CHECK(waitpid(child, &status, 0) == child && status == 0);
  }
  MPI_Win_free(&window);
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(argc, argv, {SCENARIO(neighbors), SCENARIO(shared_mutex)});
}
