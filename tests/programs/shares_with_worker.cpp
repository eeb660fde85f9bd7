// Each rank shares a table with a worker, which counts in it and holds a robust mutex there.
//
//   shares_with_worker FOLDER mapping|window
//
// Like fills_memory, a rank holds 20 MiB, grows to 24 once FOLDER/stage.1 exists, and ends once
// FOLDER/stop does.
#include <mpi.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <random>
#include <string>
#include <vector>

namespace {

struct Table {
  std::array<std::uint64_t, (1 << 20) / 8> words;
  pthread_mutex_t mutex;
  std::array<char, 8192> gap;  // So that the count is not in the mutex's page.
  std::atomic<std::uint64_t> count;
  std::atomic<bool> is_done;
};

bool exists(const std::string& path) {
  int is_there = ::access(path.c_str(), F_OK) == 0 ? 1 : 0;
  MPI_Allreduce(MPI_IN_PLACE, &is_there, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  return is_there != 0;
}

[[noreturn]] void work(Table& table) {
  ::setsid();  // The kill of the rank's process group then misses it.
  pthread_mutexattr_t kind;
  ::pthread_mutexattr_init(&kind);
  ::pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  ::pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  ::pthread_mutex_init(&table.mutex, &kind);
  ::pthread_mutex_lock(&table.mutex);
  for (; !table.is_done; ::usleep(100)) ++table.count;
  ::_exit(0);
}

}  // namespace

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string folder = argv[1];

  void* memory = nullptr;
  MPI_Win window = MPI_WIN_NULL;
  if (std::string(argv[2]) == "window") {
    MPI_Win_allocate_shared(sizeof(Table), 1, MPI_INFO_NULL, MPI_COMM_SELF, &memory, &window);
  } else {
    memory =
        ::mmap(nullptr, sizeof(Table), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  }
  Table& table = *new (memory) Table;
  std::ranges::generate(table.words, std::mt19937_64(rank));
  if (::fork() == 0) work(table);
  while (table.count == 0) ::usleep(1000);

  std::vector<std::vector<std::uint64_t>> stages;
  for (; !exists(folder + "/stop"); ::usleep(20'000)) {
    const std::size_t stage = stages.size();
    if (!exists(folder + "/stage." + std::to_string(stage))) continue;
    std::ranges::generate(stages.emplace_back((stage == 0 ? 20 << 20 : 4 << 20) / 8),
                          std::mt19937_64(rank));
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) std::printf("holding stage=%zu\n", stage);
  }
  table.is_done = true;
  ::wait(nullptr);
  std::mt19937_64 expected(rank);
  for (const std::uint64_t word : table.words) {
    if (word != expected()) MPI_Abort(MPI_COMM_WORLD, 3);
  }
  if (window != MPI_WIN_NULL) MPI_Win_free(&window);
  std::printf("passed rank=%d\n", rank);
  return MPI_Finalize();
}
