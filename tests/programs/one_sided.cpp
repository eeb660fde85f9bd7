// One-sided communication. The first number after a scenario's name is the kind of window.
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <span>
#include <thread>

#include "scenario.hpp"

namespace {

using namespace scenario;

enum Flavor { created, allocated, dynamic };

// `size` zeros at every rank.
class Longs {
 public:
  explicit Longs(int size, MPI_Comm comm = MPI_COMM_WORLD) : starts_(size_of(comm)) {
    const MPI_Aint bytes = size * MPI_Aint{sizeof(long)};
    if (numbers.at(0) == allocated) {
      CHECK_OK(MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, comm, &own, &win));
      std::fill_n(own, size, 0);
    } else {
      storage_.resize(size);
      own = storage_.data();
    }
    if (numbers[0] == created) CHECK_OK(MPI_Win_create(own, bytes, 1, MPI_INFO_NULL, comm, &win));
    MPI_Aint start = 0;
    if (numbers[0] == dynamic) {
      CHECK_OK(MPI_Win_create_dynamic(MPI_INFO_NULL, comm, &win));
      CHECK_OK(MPI_Win_attach(win, own, bytes));
      MPI_Get_address(own, &start);
    }
    CHECK_OK(MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN));
    CHECK_OK(MPI_Allgather(&start, 1, MPI_AINT, starts_.data(), 1, MPI_AINT, comm));
  }

  [[nodiscard]] MPI_Aint at(int rank, int index = 0) const {
    return starts_[rank] + index * MPI_Aint{sizeof(long)};
  }
  void put(const long* from, int count, int rank, int index = 0) const {
    CHECK_OK(MPI_Put(from, count, MPI_LONG, rank, at(rank, index), count, MPI_LONG, win));
  }
  void get(long* to, int count, int rank, int index = 0) const {
    CHECK_OK(MPI_Get(to, count, MPI_LONG, rank, at(rank, index), count, MPI_LONG, win));
  }
  // A read and a write, which only the lock makes atomic.
  void increment_under_lock(int rank) const {
    long value = 0;
    CHECK_OK(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, win));
    get(&value, 1, rank);
    CHECK_OK(MPI_Win_flush(rank, win));
    ++value;
    put(&value, 1, rank);
    CHECK_OK(MPI_Win_unlock(rank, win));
  }

  MPI_Win win = MPI_WIN_NULL;
  long* own = nullptr;

 private:
  std::vector<long> storage_;
  std::vector<MPI_Aint> starts_;
};

int next_rank() { return (world_rank + 1) % world_size; }
int previous_rank() { return (world_rank + world_size - 1) % world_size; }

std::vector<long> pattern(int size, long first) {
  std::vector<long> values(size);
  std::iota(values.begin(), values.end(), first);
  return values;
}

// Inline in a batch, in a message of its own, and in several pieces.
constexpr std::array sizes{1, 3000, 200'001};

void transfer_between_fences(const Longs& longs, int size, long first) {
  const std::vector<long> sent = pattern(size, first + world_rank);
  std::vector<long> back(size);
  CHECK_OK(MPI_Win_fence(0, longs.win));
  longs.put(sent.data(), size, next_rank());
  CHECK_OK(MPI_Win_fence(0, longs.win));
  CHECK(std::ranges::equal(pattern(size, first + previous_rank()), std::span(longs.own, size)));
  longs.get(back.data(), size, next_rank());
  CHECK_OK(MPI_Win_fence(MPI_MODE_NOSUCCEED, longs.win));
  CHECK(back == sent);
}

// Every rank adds to every second element at rank 0, at once.
void accumulate_strided(const Longs& longs, int size) {
  std::fill_n(longs.own, 2 * size, 0);
  MPI_Datatype strided = MPI_DATATYPE_NULL;
  MPI_Type_vector(size, 1, 2, MPI_LONG, &strided);
  MPI_Type_commit(&strided);
  const std::vector<long> added = pattern(size, 1);
  std::vector<long> before(2 * size);
  CHECK_OK(MPI_Win_fence(0, longs.win));
  CHECK_OK(MPI_Get_accumulate(added.data(), size, MPI_LONG, before.data(), 1, strided, 0,
                              longs.at(0), 1, strided, MPI_SUM, longs.win));
  MPI_Type_free(&strided);
  CHECK_OK(MPI_Win_fence(MPI_MODE_NOSUCCEED, longs.win));
  MPI_Allreduce(MPI_IN_PLACE, before.data(), 2 * size, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  for (int index = 0; index < 2 * size; ++index) {
    const long step = index % 2 == 0 ? added[index / 2] : 0;
    CHECK_EQ(before[index], step * world_size * (world_size - 1) / 2);
    if (world_rank == 0) CHECK_EQ(longs.own[index], step * world_size);
  }
}

MPI_Group group_of(int rank) {
  MPI_Group world = MPI_GROUP_NULL;
  MPI_Group one = MPI_GROUP_NULL;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 1, &rank, &one);
  MPI_Group_free(&world);
  return one;
}

void active_target() {
  Longs longs(2 * sizes.back());
  for (const int size : sizes) {
    transfer_between_fences(longs, size, size);
    accumulate_strided(longs, size);

    const std::vector<long> sent = pattern(size, world_rank);
    CHECK_OK(MPI_Win_post(group_of(previous_rank()), 0, longs.win));
    CHECK_OK(MPI_Win_start(group_of(next_rank()), 0, longs.win));
    longs.put(sent.data(), size, next_rank());
    CHECK_OK(MPI_Win_complete(longs.win));
    CHECK_OK(MPI_Win_wait(longs.win));
    CHECK(std::ranges::equal(pattern(size, previous_rank()), std::span(longs.own, size)));
  }
  CHECK_EQ(MPI_Put(longs.own, 1, MPI_LONG, 0, longs.at(0), 1, MPI_LONG, longs.win),
           MPI_ERR_RMA_SYNC);
  CHECK_OK(MPI_Win_free(&longs.win));
}

// Adds 1 to each of elements 1 to 3, in three ways.
void add_atomically(const Longs& longs, int rank) {
  const long one = 1;
  long old = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_OK(MPI_Fetch_and_op(&one, &old, MPI_LONG, rank, longs.at(rank, 1), MPI_SUM, longs.win));
  CHECK_OK(MPI_Raccumulate(&one, 1, MPI_LONG, rank, longs.at(rank, 2), 1, MPI_LONG, MPI_SUM,
                           longs.win, &request));
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
  for (long expected = -1, found = 0; found != expected;) {
    const long wanted = (expected = found) + 1;
    CHECK_OK(MPI_Compare_and_swap(&wanted, &expected, &found, MPI_LONG, rank, longs.at(rank, 3),
                                  longs.win));
    CHECK_OK(MPI_Win_flush_local(rank, longs.win));
  }
}

// Rank 0 stays outside MPI until all the others have finished with its memory.
void target_computes() {
  constexpr int rounds = 20;
  Longs longs(4 + sizes.back());
  if (world_rank == 0) {
    for (int rank = 1; rank < world_size; ++rank) await_file("done." + std::to_string(rank));
    CHECK_OK(MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, longs.win));
    for (int index = 0; index < 4; ++index) CHECK_EQ(longs.own[index], rounds * (world_size - 1));
    CHECK_OK(MPI_Win_unlock(0, longs.win));
  } else {
    for (int round = 0; round < rounds; ++round) {
      longs.increment_under_lock(0);
      CHECK_OK(MPI_Win_lock_all(0, longs.win));
      add_atomically(longs, 0);
      CHECK_OK(MPI_Win_unlock_all(longs.win));
    }
    const std::vector<long> sent = pattern(sizes.back(), world_rank);
    std::vector<long> back(sent.size());
    CHECK_OK(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, longs.win));
    longs.put(sent.data(), sizes.back(), 0, 4);
    CHECK_OK(MPI_Win_flush(0, longs.win));
    longs.get(back.data(), sizes.back(), 0, 4);
    CHECK_OK(MPI_Win_unlock(0, longs.win));
    CHECK(back == sent);
    signal_file("done." + std::to_string(world_rank));
  }
  CHECK_OK(MPI_Win_free(&longs.win));
}

void threads_share_an_epoch() {
  constexpr int threads = 3;
  Longs longs(4);
  CHECK_OK(MPI_Win_lock_all(0, longs.win));
  {
    std::vector<std::jthread> workers;
    while (workers.size() < threads) {
      workers.emplace_back([&] {
        for (int rank = 0; rank < world_size; ++rank) add_atomically(longs, rank);
      });
    }
  }
  CHECK_OK(MPI_Win_unlock_all(longs.win));
  CHECK_OK(MPI_Win_fence(0, longs.win));
  for (int index = 1; index < 4; ++index) CHECK_EQ(longs.own[index], threads * world_size);
  CHECK_OK(MPI_Win_free(&longs.win));
}

long thread_count() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
}

void mapped_window_starts_nothing() {
  const long before = thread_count();
  Longs longs(1);
  longs.increment_under_lock(0);
  CHECK_EQ(thread_count(), before);
  CHECK_OK(MPI_Win_free(&longs.win));
}

// Writers keep a long array uniform under an exclusive lock, and one of them is killed at some
// instruction. An epoch that succeeds must have seen a uniform array.
void writer_dies() {
  Longs longs(sizes.back());
  std::vector<long> seen(sizes.back());
  synchronize();
  if (world_rank == world_size - 1) die_after(numbers.at(1));
  int code = MPI_SUCCESS;
  for (long round = 1; code == MPI_SUCCESS; ++round) {
    const std::vector<long> written(seen.size(), round * world_size + world_rank);
    code = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, longs.win);
    if (code != MPI_SUCCESS) break;
    longs.get(seen.data(), sizes.back(), 0);
    if (MPI_Win_flush(0, longs.win) == MPI_SUCCESS)
      CHECK_EQ(std::ranges::count(seen, seen[0]), sizes.back());
    longs.put(written.data(), sizes.back(), 0);
    code = MPI_Win_unlock(0, longs.win);
  }
  CHECK_EQ(code, MPIX_ERR_PROC_FAILED);
  MPI_Group failed = MPI_GROUP_NULL;
  CHECK_OK(MPIX_Win_get_failed(longs.win, &failed));
  CHECK(world_ranks_of(failed) == std::vector{world_size - 1});
  CHECK_EQ(MPI_Win_fence(0, longs.win), MPIX_ERR_PROC_FAILED);
  CHECK_EQ(MPI_Win_free(&longs.win), MPIX_ERR_PROC_FAILED);

  Longs again(1, shrunk(MPI_COMM_WORLD));
  again.increment_under_lock(0);
  CHECK_OK(MPI_Win_free(&again.win));
}

// Rank 3 dies while the others fetch from rank 0. A buffer is unmapped as soon as its request ends.
void failed_requests_leave_their_buffers() {
  Longs longs(sizes.back());
  CHECK_OK(MPI_Win_lock_all(0, longs.win));
  synchronize();
  if (world_rank == 3) die_after(numbers.at(1));
  constexpr std::size_t bytes = sizes.back() * sizeof(long);
  int code = MPI_SUCCESS;
  for (int round = 0; code == MPI_SUCCESS; ++round) {
    void* buffer = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    MPI_Request request = MPI_REQUEST_NULL;
    CHECK_OK(round % 2 == 0
                 ? MPI_Rget(buffer, sizes.back(), MPI_LONG, 0, longs.at(0), sizes.back(), MPI_LONG,
                            longs.win, &request)
                 : MPI_Raccumulate(buffer, sizes.back(), MPI_LONG, 1, longs.at(1), sizes.back(),
                                   MPI_LONG, MPI_SUM, longs.win, &request));
    code = MPI_Wait(&request, MPI_STATUS_IGNORE);
    munmap(buffer, bytes);
  }
  CHECK_EQ(code, MPIX_ERR_PROC_FAILED);
  check_works(shrunk(MPI_COMM_WORLD));
  CHECK_EQ(MPI_Win_unlock_all(longs.win), MPIX_ERR_PROC_FAILED);
  CHECK_EQ(MPI_Win_free(&longs.win), MPIX_ERR_PROC_FAILED);
}

// Rank 0 keeps a lock and revokes the window, while each other rank waits in a different way.
void revoke_ends_every_wait() {
  Longs longs(1);
  Longs other(1);
  if (world_rank == 0) {
    CHECK_OK(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, longs.win));
  } else if (world_rank == 3) {
    CHECK_OK(MPI_Win_post(group_of(0), 0, longs.win));
  }
  synchronize();
  if (world_rank == 0) {
    usleep(20'000);
    CHECK_OK(MPIX_Win_revoke(longs.win));
  }
  const int code = world_rank == 0   ? MPI_Win_unlock(1, longs.win)
                   : world_rank <= 2 ? MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, longs.win)
                   : world_rank == 3 ? MPI_Win_wait(longs.win)
                   : world_rank == 4 ? MPI_Win_start(group_of(0), 0, longs.win)
                                     : MPI_Win_fence(0, longs.win);
  CHECK_EQ(code, MPIX_ERR_REVOKED);
  int flag = 0;
  CHECK_OK(MPIX_Win_is_revoked(longs.win, &flag));
  CHECK_EQ(flag, 1);
  CHECK_EQ(MPI_Win_free(&longs.win), MPIX_ERR_REVOKED);
  other.increment_under_lock(0);
  CHECK_OK(MPI_Win_free(&other.win));
}

// For a protected job: counts its steps in windows until the file `stop` exists.
void counts_steps() {
  Longs counters(4);
  std::printf("running rank=%d\n", world_rank);
  for (int steps = 1, stops = 0; stops == 0; ++steps) {
    counters.increment_under_lock(0);
    CHECK_OK(MPI_Win_lock_all(0, counters.win));
    add_atomically(counters, 0);
    CHECK_OK(MPI_Win_unlock_all(counters.win));
    CHECK_OK(MPI_Win_fence(0, counters.win));
    for (int index = 0; index < 4 && world_rank == 0; ++index)
      CHECK_EQ(counters.own[index], steps * world_size);

    Longs passing(sizes.back());
    transfer_between_fences(passing, sizes[steps % sizes.size()], steps);
    CHECK_OK(MPI_Win_free(&passing.win));
    stops = access("stop", F_OK) == 0;
    CHECK_OK(MPI_Bcast(&stops, 1, MPI_INT, 0, MPI_COMM_WORLD));
    if (world_rank == 0) usleep(10'000);
  }
  CHECK_OK(MPI_Win_free(&counters.win));
}

// Each of two ranks has sent the other more than flow control lets wait unreceived.
void epoch_behind_pending_sends() {
  Longs longs(1);
  MPI_Group world = MPI_GROUP_NULL;
  MPI_Group partner = MPI_GROUP_NULL;
  const int other = next_rank();
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 1, &other, &partner);
  constexpr int length = 16 << 10;
  const std::vector<char> sent(length);
  std::vector<MPI_Request> requests(8192);
  const auto send_all = [&] {
    for (MPI_Request& request : requests) {
      CHECK_OK(MPI_Isend(sent.data(), length, MPI_CHAR, other, 0, MPI_COMM_WORLD, &request));
    }
  };
  const auto finish_epoch = [&](long value) {
    CHECK_OK(MPI_Win_start(partner, 0, longs.win));
    longs.put(&value, 1, other);
    CHECK_OK(MPI_Win_complete(longs.win));
    CHECK_OK(MPI_Win_wait(longs.win));
    CHECK_EQ(*longs.own, value);
    std::vector<char> received(length);
    for (std::size_t left = requests.size(); left > 0; --left) {
      CHECK_OK(
          MPI_Recv(received.data(), length, MPI_CHAR, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
    }
    for (MPI_Request& request : requests) CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
  };
  send_all();
  CHECK_OK(MPI_Barrier(MPI_COMM_WORLD));
  CHECK_OK(MPI_Win_post(partner, 0, longs.win));
  finish_epoch(1);

  // The link is full, and rank 1 is outside MPI.
  if (world_rank == 1) await_file("posted");
  send_all();
  CHECK_OK(MPI_Win_post(partner, 0, longs.win));
  signal_file("posted");
  finish_epoch(2);
  MPI_Group_free(&world);
  MPI_Group_free(&partner);
  CHECK_OK(MPI_Win_free(&longs.win));
}

// Ranks 2 and up poll a flag at rank 0. Each keeps the lock until another has it too, or for a
// while. The next numbers are whether they share it, and the rank that sets the flag.
void pollers_let_the_setter_in() {
  Longs flag(2);
  const auto add_to_turns = [&](long amount) {
    long before = 0;
    CHECK_OK(MPI_Fetch_and_op(&amount, &before, MPI_LONG, 0, flag.at(0, 1), MPI_SUM, flag.win));
    CHECK_OK(MPI_Win_flush(0, flag.win));
    return before;
  };
  const bool are_readers = numbers.at(1) != 0;
  long value = 0;
  if (world_rank == numbers.at(2)) {
    for (int rank = 2; rank < world_size; ++rank) await_file("polling." + std::to_string(rank));
    value = 1;
    CHECK_OK(are_readers ? MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, flag.win)
                         : MPI_Win_lock_all(0, flag.win));
    flag.put(&value, 1, 0);
    CHECK_OK(are_readers ? MPI_Win_unlock(0, flag.win) : MPI_Win_unlock_all(flag.win));
  }
  while (world_rank >= 2 && value == 0) {
    CHECK_OK(MPI_Win_lock(are_readers ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE, 0, 0, flag.win));
    flag.get(&value, 1, 0);
    const long turns = add_to_turns(1) + 1;
    signal_file("polling." + std::to_string(world_rank));
    const double end = MPI_Wtime() + (are_readers ? 0.1 : 0.01);
    while (add_to_turns(0) == turns && MPI_Wtime() < end) usleep(1000);
    CHECK_OK(MPI_Win_unlock(0, flag.win));
  }
  CHECK_OK(MPI_Win_free(&flag.win));
}

// Rank 1 keeps its shared lock until rank 2 has had many, and rank 3 wants an exclusive one.
void readers_pass_a_writer_that_must_wait() {
  Longs longs(1);
  if (world_rank == 1) CHECK_OK(MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, longs.win));
  CHECK_OK(MPI_Barrier(MPI_COMM_WORLD));
  if (world_rank == 1) {
    await_file("read");
    CHECK_OK(MPI_Win_unlock(0, longs.win));
  } else if (world_rank == 2) {
    for (int round = 0; round < 50; ++round) {
      usleep(500);
      CHECK_OK(MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, longs.win));
      CHECK_OK(MPI_Win_unlock(0, longs.win));
    }
    signal_file("read");
  } else if (world_rank == 3) {
    longs.increment_under_lock(0);
  }
  CHECK_OK(MPI_Win_free(&longs.win));
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(
      argc, argv,
      {SCENARIO(active_target), SCENARIO(target_computes), SCENARIO(threads_share_an_epoch),
       SCENARIO(mapped_window_starts_nothing), SCENARIO(writer_dies),
       SCENARIO(failed_requests_leave_their_buffers), SCENARIO(revoke_ends_every_wait),
       SCENARIO(counts_steps), SCENARIO(pollers_let_the_setter_in),
       SCENARIO(readers_pass_a_writer_that_must_wait), SCENARIO(epoch_behind_pending_sends)});
}
