// Short allreduces on communicators that are used enough to switch to shared-memory reduction.
#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <fstream>
#include <thread>

#include "scenario.hpp"

namespace {

using namespace scenario;

constexpr int calls_to_open = 20;

bool refuses_to_open = false;
int refusals = 0;

int shared_reductions_mapped() {
  std::ifstream maps("/proc/self/maps");
  int count = 0;
  for (std::string line; std::getline(maps, line);) {
    count += line.find("tocsin-segment") != std::string::npos;
  }
  return count;
}

// The length and every item depend on `number`, so that nothing stale or torn can pass.
int checked_sum(MPI_Comm comm, long number) {
  const long size = size_of(comm);
  std::vector<long> items(1 + number * 37 % 256);
  std::iota(items.begin(), items.end(), number + rank_in(comm));
  const int code = MPI_Allreduce(MPI_IN_PLACE, items.data(), static_cast<int>(items.size()),
                                 MPI_LONG, MPI_SUM, comm);
  for (long index = 0; code == MPI_SUCCESS && index < std::ssize(items); ++index) {
    CHECK_EQ(items[index], (number + index) * size + size * (size - 1) / 2);
  }
  return code;
}

MPI_Comm warmed(MPI_Comm comm) {
  for (int call = 0; call < calls_to_open; ++call) CHECK_OK(checked_sum(comm, call));
  return comm;
}

// Neither commutes nor associates, so any change of order shows.
void mix(void* left, void* right, int* /*count*/, MPI_Datatype* /*type*/) {
  auto& result = *static_cast<unsigned*>(right);
  result = *static_cast<unsigned*>(left) * 31 + result * 17 + 1;
}

void opening_changes_no_bit() {
  MPI_Op op = MPI_OP_NULL;
  MPI_Op_create(mix, 0, &op);
  const unsigned mine = world_rank;
  std::array<unsigned, calls_to_open + 2> results{};
  for (unsigned& result : results) {
    CHECK_OK(MPI_Allreduce(&mine, &result, 1, MPI_UNSIGNED, op, MPI_COMM_WORLD));
    CHECK_EQ(result, results[0]);
  }
  CHECK_EQ(shared_reductions_mapped(), 1);
  MPI_Op_free(&op);

  struct {
    double value;
    int rank;
  } best[2] = {{1.0 * world_rank, world_rank}, {-1.0 * world_rank, world_rank}};
  CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, best, 2, MPI_DOUBLE_INT, MPI_MAXLOC, MPI_COMM_WORLD));
  CHECK(best[0].rank == world_size - 1 && best[1].rank == 0);
}

void sleepers_are_woken() {
  const MPI_Comm comm = warmed(split(MPI_COMM_WORLD, 0, world_rank * 5 % world_size));
  // On one node a lost wake-up costs a second, so losing these would look like a hang.
  for (int call = 0; call < 600; ++call) {
    if (call % world_size == world_rank) usleep(6000);
    CHECK_OK(checked_sum(comm, call));
  }
}

void their_number_is_bounded() {
  // So many creations are a regular use of their parent, so that is among those that are freed.
  std::vector<MPI_Comm> comms{warmed(duplicate())};
  while (comms.size() < 40) comms.push_back(warmed(duplicate(comms.front())));
  CHECK_EQ(shared_reductions_mapped(), 32);
  for (MPI_Comm& comm : comms) MPI_Comm_free(&comm);
  CHECK_EQ(shared_reductions_mapped(), 0);
}

void one_rank_cannot_join() {
  refuses_to_open = world_rank == 1;
  warmed(MPI_COMM_WORLD);
  CHECK_EQ(refusals, refuses_to_open ? 1 : 0);
  refuses_to_open = false;
  if (world_rank < 2) CHECK_EQ(shared_reductions_mapped(), 0);
}

void each_thread_has_its_own() {
  const std::array comms{duplicate(), duplicate(), duplicate()};
  std::vector<std::jthread> threads;
  threads.reserve(comms.size());
  for (const MPI_Comm comm : comms) {
    threads.emplace_back([comm] {
      for (int call = 0; call < 200; ++call) {
        if (call % 50 == world_rank) usleep(3000);
        CHECK_OK(checked_sum(comm, call));
      }
    });
  }
}

void the_last_to_come_still_serves_its_sends() {
  warmed(MPI_COMM_WORLD);
  std::vector<char> message(1 << 20);
  MPI_Request request = MPI_REQUEST_NULL;
  if (world_rank == 0) MPI_Irecv(message.data(), 1 << 20, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &request);
  if (world_rank == 1) MPI_Isend(message.data(), 1 << 20, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &request);
  for (int received = 0; received == 0;) {
    if (world_rank == 0) CHECK_OK(MPI_Test(&request, &received, MPI_STATUS_IGNORE));
    if (world_rank == 1) usleep(5000);
    CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, &received, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD));
  }
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
}

// A shrunk group reduces in shared memory from the first call, before it has links over which to
// wake sleeping ranks.
void a_shrunk_group_has_the_same_sums() {
  const MPI_Comm parent = split(MPI_COMM_WORLD, 0, world_rank * 5 % world_size);
  const MPI_Comm comm = shrunk(parent);
  for (int call = 0; call < 300; ++call) {
    if (call % world_size == world_rank) usleep(6000);
    CHECK_OK(checked_sum(comm, call));
  }
  MPI_Op op = MPI_OP_NULL;
  MPI_Op_create(mix, 0, &op);
  const unsigned mine = world_rank;
  std::array<unsigned, 2> results{};
  CHECK_OK(MPI_Allreduce(&mine, &results[0], 1, MPI_UNSIGNED, op, parent));
  CHECK_OK(MPI_Allreduce(&mine, &results[1], 1, MPI_UNSIGNED, op, comm));
  CHECK_EQ(results[0], results[1]);
  MPI_Op_free(&op);
}

// Kills at any instruction, and nobody revokes. `next` makes a group of the survivors.
void kill_at_random(MPI_Comm (*next)(MPI_Comm broken)) {
  std::mt19937 random = shared_random();
  MPI_Comm comm = duplicate();
  while (size_of(comm) > 3) {
    const bool is_victim = static_cast<int>(random() % size_of(comm)) == rank_in(comm);
    const long last_safe_call = 12 + static_cast<long>(random() % 16);
    const long delay = static_cast<long>(random() % 300);
    for (long call = 0; checked_sum(comm, call) == MPI_SUCCESS; ++call) {
      if (is_victim && call == last_safe_call) die_after(delay);
    }
    CHECK_EQ(MPI_Barrier(comm), MPIX_ERR_PROC_FAILED);
    MPI_Comm broken = comm;
    comm = next(broken);
    MPI_Comm_free(&broken);
  }
}

// Before the shared memory is set up, during the set-up, and after it.
void kills_at_random() {
  kill_at_random([](MPI_Comm broken) {
    MPI_Comm survivors = shrunk(broken);
    const MPI_Comm copy = duplicate(survivors);
    MPI_Comm_free(&survivors);
    return copy;
  });
}

void kills_in_shrunk_groups() {
  kill_at_random([](MPI_Comm broken) { return shrunk(broken); });
}

void revokes_at_random() {
  std::mt19937 random = shared_random();
  for (int round = 0; round < 30; ++round) {
    MPI_Comm comm = duplicate();
    const bool revokes = static_cast<int>(random() % world_size) == world_rank;
    const long last_call = 12 + static_cast<long>(random() % 16);
    for (long call = 0; checked_sum(comm, call) == MPI_SUCCESS; ++call) {
      if (revokes && call == last_call) MPIX_Comm_revoke(comm);
    }
    CHECK(is_revoked(comm));
    MPI_Comm_free(&comm);
    CHECK_OK(checked_sum(MPI_COMM_WORLD, round));
  }
}

// On one node, because a socket may lose what a killed process had already sent.
void a_round_that_the_dead_rank_completed_succeeds() {
  MPI_Comm comm = duplicate();
  for (int round = 0; round < 8; ++round) {
    const bool is_victim = round * 8 % size_of(comm) == rank_in(comm);
    warmed(comm);
    if (is_victim) usleep(10'000);  // The others fall asleep.
    CHECK_OK(checked_sum(comm, round));
    die_if(is_victim);
    CHECK_EQ(MPI_Barrier(comm), MPIX_ERR_PROC_FAILED);
    comm = shrunk(comm);
  }
}

// One item is in static memory, and one on the stack.
void a_lone_rank_reduces_absolute_addresses() {
  static int low = 1;
  int high = 2;
  const std::array lengths{1, 1};
  std::array<MPI_Aint, 2> places{};
  MPI_Get_address(&low, places.data());
  MPI_Get_address(&high, &places[1]);
  MPI_Datatype both = MPI_DATATYPE_NULL;
  CHECK_OK(MPI_Type_create_hindexed(2, lengths.data(), places.data(), MPI_INT, &both));
  CHECK_OK(MPI_Type_commit(&both));
  MPI_Op never = MPI_OP_NULL;
  CHECK_OK(MPI_Op_create(
      [](void* /*left*/, void* /*right*/, int* /*count*/, MPI_Datatype* /*type*/) { CHECK(false); },
      1, &never));
  CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, MPI_BOTTOM, 1, both, never, MPI_COMM_WORLD));
  CHECK(low == 1 && high == 2);
}

}  // namespace

// Replaces the C library's open(). Running out of descriptors would have the same effect, but the
// sanitizers need some.
extern "C" [[gnu::visibility("default")]] int refusing_open(const char* path, int flags,
                                                            mode_t mode) asm("open");
int refusing_open(const char* path, int flags, mode_t mode) {
  if (!refuses_to_open) return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
  ++refusals;
  errno = EACCES;
  return -1;
}

int main(int argc, char** argv) {
  return run_scenario(
      argc, argv,
      {SCENARIO(a_lone_rank_reduces_absolute_addresses), SCENARIO(opening_changes_no_bit),
       SCENARIO(sleepers_are_woken), SCENARIO(their_number_is_bounded),
       SCENARIO(one_rank_cannot_join), SCENARIO(each_thread_has_its_own),
       SCENARIO(the_last_to_come_still_serves_its_sends),
       SCENARIO(a_shrunk_group_has_the_same_sums), SCENARIO(kills_at_random),
       SCENARIO(kills_in_shrunk_groups), SCENARIO(revokes_at_random),
       SCENARIO(a_round_that_the_dead_rank_completed_succeeds)});
}
