// An ordinary MPI program, with no recovery code, for `mpiexec --protect` to take through faults.
//
//   ordinary SCENARIO
//
// Every value that it receives can be computed from the step's number, so a message that a rollback
// has lost or repeated fails a check. It runs until the file `stop` exists.
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <random>
#include <thread>
#include <utility>

#include "scenario.hpp"

namespace {

using scenario::world_rank;
using scenario::world_size;

long value_of(long step, int rank, long index = 0) {
  return step * 1'000'003 + rank * 1009L + index;
}
long sum_of(long step) {
  return world_size * value_of(step, 0) + 1009L * world_size * (world_size - 1) / 2;
}
int neighbour(int distance) { return (world_rank + distance + world_size) % world_size; }

bool must_stop() {
  int stop = world_rank == 0 && access("stop", F_OK) == 0;
  MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
  return stop != 0;
}

// Sends around the ring, in sizes that take the eager, single-copy and rendezvous paths.
void exchange(long step, MPI_Comm comm) {
  constexpr std::array sizes{1, 100, 5'000, 40'000, 300'000};
  std::vector<long> out(sizes[step % sizes.size()]);
  std::vector<long> in(out.size());
  std::iota(out.begin(), out.end(), value_of(step, world_rank));
  const int count = static_cast<int>(out.size());
  MPI_Sendrecv(out.data(), count, MPI_LONG, neighbour(1), 0, in.data(), count, MPI_LONG,
               neighbour(-1), 0, comm, MPI_STATUS_IGNORE);
  std::iota(out.begin(), out.end(), value_of(step, neighbour(-1)));
  CHECK(in == out);
}

// Requests that stay outstanding from one step to the next.
class Pipeline {
 public:
  Pipeline() {
    MPI_Send_init(&out_, 1, MPI_LONG, neighbour(-1), 1, MPI_COMM_WORLD, &requests_[0]);
    MPI_Recv_init(&in_, 1, MPI_LONG, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &requests_[1]);
  }
  void start(long step) {
    out_ = value_of(step, world_rank);
    MPI_Startall(2, requests_.data());
    MPI_Iallreduce(&out_, &sum_, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD, &requests_[2]);
  }
  void finish(long step) {
    MPI_Waitall(3, requests_.data(), MPI_STATUSES_IGNORE);
    CHECK_EQ(in_, value_of(step, neighbour(1)));
    CHECK_EQ(sum_, sum_of(step));
  }

 private:
  long out_ = 0;
  long in_ = 0;
  long sum_ = 0;
  std::array<MPI_Request, 3> requests_{};
};

// A counter that every rank of a node adds to once in each step.
class SharedCounter {
 public:
  SharedCounter() {
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node_);
    MPI_Win_allocate_shared(sizeof(long), 1, MPI_INFO_NULL, node_, &count_, &window_);
    *count_ = 0;
    MPI_Aint size = 0;
    int unit = 0;
    MPI_Win_shared_query(window_, 0, &size, &unit, &count_);
    MPI_Barrier(node_);
  }
  ~SharedCounter() {
    MPI_Win_free(&window_);
    MPI_Comm_free(&node_);
  }
  void add() {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window_);
    ++*count_;
    MPI_Win_unlock(0, window_);
    MPI_Barrier(node_);
    CHECK_EQ(*count_, ++steps_ * scenario::size_of(node_));
    MPI_Barrier(node_);
  }

 private:
  MPI_Comm node_ = MPI_COMM_NULL;
  MPI_Win window_ = MPI_WIN_NULL;
  long* count_ = nullptr;
  long steps_ = 0;
};

// Appends the step to a file that is closed in between, and counts it in one that is rewritten.
void record(long step) {
  std::ofstream("steps." + std::to_string(world_rank), std::ios::app) << step << '\n';
  if (world_rank != step % world_size) return;
  long count = 0;
  std::ifstream("count") >> count;
  CHECK_EQ(count, step);
  std::ofstream("count") << count + 1;
}

template <typename Step>
void run_steps(Step take) {
  std::printf("running rank=%d\n", world_rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
  long step = 0;
  for (double time = MPI_Wtime(); !must_stop(); ++step) {
    take(step);
    const double before = std::exchange(time, MPI_Wtime());
    CHECK(before <= time);
    usleep(500);
  }
  std::printf("finished rank=%d steps=%ld\n", world_rank, step);
}

void communicate(bool writes_files) {
  Pipeline pipeline;
  SharedCounter lasting;
  run_steps([&](long step) {
    pipeline.start(step);
    MPI_Comm copy = MPI_COMM_NULL;
    MPI_Comm_dup(MPI_COMM_WORLD, &copy);
    exchange(step, copy);
    MPI_Comm_free(&copy);
    lasting.add();
    if (step % 4 == 0) SharedCounter().add();
    if (writes_files) record(step);
    long sum = value_of(step, world_rank);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    CHECK_EQ(sum, sum_of(step));
    pipeline.finish(step);
  });
}

void messages() { communicate(false); }
void files() { communicate(true); }

// Writes the same files, but makes no call by path after the start.
void open_files() {
  std::ofstream steps("steps." + std::to_string(world_rank), std::ios::app);
  const int count = open("count", O_RDWR | O_CREAT, 0600);
  MPI_Barrier(MPI_COMM_WORLD);
  std::printf("opened\n");
  run_steps([&](long step) {
    steps << step << std::endl;
    const std::string text = std::to_string(step + 1);
    if (world_rank == step % world_size) CHECK(pwrite(count, text.data(), text.size(), 0) > 0);
    MPI_Barrier(MPI_COMM_WORLD);
  });
}

// Rank 0's send completes, and it then stays outside MPI until rank 1 has the message.
void computes_after_sending() {
  long value = 0;
  if (world_rank == 0) {
    value = 42;
    MPI_Send(&value, 1, MPI_LONG, 1, 0, MPI_COMM_WORLD);
    std::printf("sent\n");
    scenario::await_file("received");
  } else if (world_rank == 1) {
    scenario::await_file("stop");
    MPI_Recv(&value, 1, MPI_LONG, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    CHECK_EQ(value, 42);
    scenario::signal_file("received");
  }
}

// Rank 1 waits for `stop` with a posted receive, an unexpected message and an unmatched rendezvous.
void leaves_transfers_pending() {
  std::vector<long> large(300'000);
  std::vector<long> later(large.size());
  long small = 7;
  MPI_Request request = MPI_REQUEST_NULL;
  if (world_rank == 0) {
    std::iota(large.begin(), large.end(), 1);
    MPI_Send(&small, 1, MPI_LONG, 1, 1, MPI_COMM_WORLD);
    MPI_Isend(large.data(), std::ssize(large), MPI_LONG, 1, 2, MPI_COMM_WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Send(large.data(), std::ssize(large), MPI_LONG, 1, 3, MPI_COMM_WORLD);
    return;
  }
  MPI_Irecv(later.data(), std::ssize(later), MPI_LONG, 0, 3, MPI_COMM_WORLD, &request);
  MPI_Probe(0, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  std::printf("pending\n");
  scenario::await_file("stop");
  small = 0;
  MPI_Recv(&small, 1, MPI_LONG, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Recv(large.data(), std::ssize(large), MPI_LONG, 0, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(small == 7 && large == later && large.back() == std::ssize(large));
}

void threads() {
  std::array<MPI_Comm, 3> copies{};
  for (MPI_Comm& copy : copies) MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  run_steps([&](long step) {
    std::vector<std::jthread> workers;
    for (const MPI_Comm copy : copies) {
      workers.emplace_back([=] {
        for (long round = 0; round < 5; ++round) exchange(step + round, copy);
      });
    }
  });
}

// Each rank adds to its neighbour's counter, with no call by that neighbour.
void accumulates() {
  long count = 0;
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(&count, sizeof count, sizeof count, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  run_steps([&](long step) {
    const long one = 1;
    long before = -1;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, neighbour(1), 0, window);
    MPI_Fetch_and_op(&one, &before, MPI_LONG, neighbour(1), 0, MPI_SUM, window);
    MPI_Win_unlock(neighbour(1), window);
    CHECK_EQ(before, step);
  });
  MPI_Win_free(&window);
}

void counts_aloud() {
  run_steps([](long step) {
    if (world_rank == 0) std::printf("step number=%ld\n", step);
  });
}

// 16 MiB that do not compress.
void holds_much() {
  static std::vector<std::uint64_t> state(2 << 20);
  std::ranges::generate(state, std::mt19937_64(world_rank));
  MPI_Barrier(MPI_COMM_WORLD);  // So the first step shows that all ranks have their size.
  counts_aloud();
}

void runs_commands() {
  run_steps([](long step) {
    CHECK_EQ(std::system("true"), 0);
    exchange(step, MPI_COMM_WORLD);
  });
}

// A family of N processes spawns two more once the file `grow.N` exists.
void spawns() {
  MPI_Comm family = MPI_COMM_WORLD;
  MPI_Comm relatives = MPI_COMM_NULL;
  MPI_Comm_get_parent(&relatives);
  if (relatives != MPI_COMM_NULL) MPI_Intercomm_merge(relatives, 1, &family);
  for (int orders = 0; orders >= 0; usleep(500)) {
    const int size = scenario::size_of(family);
    int rank_sum = scenario::rank_in(family);
    MPI_Allreduce(MPI_IN_PLACE, &rank_sum, 1, MPI_INT, MPI_SUM, family);
    CHECK_EQ(rank_sum, size * (size - 1) / 2);
    const bool grows = access(("grow." + std::to_string(size)).c_str(), F_OK) == 0;
    orders = grows ? 1 : access("stop", F_OK) == 0 ? -1 : 0;
    MPI_Bcast(&orders, 1, MPI_INT, 0, family);
    if (orders != 1) continue;
    std::array<char*, 2> arguments{const_cast<char*>("spawns"), nullptr};
    MPI_Comm_spawn(program_invocation_name, arguments.data(), 2, MPI_INFO_NULL, 0, family,
                   &relatives, MPI_ERRCODES_IGNORE);
    MPI_Intercomm_merge(relatives, 0, &family);
    if (scenario::rank_in(family) == 0) std::printf("grown size=%d\n", size + 2);
  }
  std::printf("member rank=%d\n", scenario::rank_in(family));
}

void lingers() {
  run_steps([](long) {});
  if (world_rank != 1) return;
  std::atexit([] {
    std::printf("lingering\n");
    scenario::await_file("leave");
  });
}

void finalizes_early() {
  if (world_rank == 0) return scenario::await_file("stop");
  std::printf("finalizing\n");
}

void crashes_at_the_end() {
  run_steps([](long) {});
  if (world_rank == 1) std::raise(SIGSEGV);
}

void opens_a_socket() {
  if (world_rank == 1) CHECK(socket(AF_INET, SOCK_STREAM, 0) >= 0);
  run_steps([](long) {});
}

void keeps_a_child() {
  if (world_rank == 1 && fork() == 0) execlp("sleep", "sleep", "1000", nullptr);
  run_steps([](long) {});
}

void shrinks() {
  MPI_Comm shrunk = MPI_COMM_NULL;
  MPIX_Comm_shrink(MPI_COMM_WORLD, &shrunk);
}

}  // namespace

int main(int argc, char** argv) {
  return scenario::run_scenario(
      argc, argv,
      {SCENARIO(messages), SCENARIO(files), SCENARIO(open_files), SCENARIO(computes_after_sending),
       SCENARIO(leaves_transfers_pending), SCENARIO(accumulates), SCENARIO(threads),
       SCENARIO(runs_commands), SCENARIO(counts_aloud), SCENARIO(holds_much), SCENARIO(spawns),
       SCENARIO(lingers), SCENARIO(finalizes_early), SCENARIO(crashes_at_the_end),
       SCENARIO(opens_a_socket), SCENARIO(keeps_a_child), SCENARIO(shrinks)});
}
