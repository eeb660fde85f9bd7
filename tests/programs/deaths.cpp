// No call hangs on a dead rank. No rank revokes unless the scenario says that it does.
#include <sys/mman.h>

#include <algorithm>
#include <csetjmp>
#include <cstring>

#include "blocking_calls.hpp"
#include "scenario.hpp"

namespace {

using namespace scenario;

constexpr int victim = 1;

// The victim is dead before it has called MPI_Init, so nobody has ever been in contact with it.
void before_init() {
  for (const Call& call : point_to_point_calls(victim)) {
    CHECK_EQ(call(MPI_COMM_WORLD), MPIX_ERR_PROC_FAILED);
  }
  for (const Call& call : collective_calls()) CHECK_EQ(call(MPI_COMM_WORLD), MPIX_ERR_PROC_FAILED);
  const MPI_Comm survivors = shrunk(MPI_COMM_WORLD);
  CHECK_EQ(size_of(survivors), world_size - 1);
  check_works(survivors);
}

// For each kind of call, one rank dies while the others are inside it.
void during_every_call() {
  MPI_Comm comm = MPI_COMM_WORLD;
  auto random = shared_random();
  const std::size_t point_to_point_count = point_to_point_calls(0).size();
  for (std::size_t index = 0; index < point_to_point_count + collective_calls().size(); ++index) {
    const int chosen = static_cast<int>(random() % size_of(comm));
    if (rank_in(comm) == chosen) {
      usleep(3000);
      die_if(true);
    }
    const Call call = index < point_to_point_count
                          ? point_to_point_calls(chosen)[index]
                          : collective_calls()[index - point_to_point_count];
    CHECK_EQ(call(comm), MPIX_ERR_PROC_FAILED);
    comm = shrunk(comm);
  }
  check_works(comm);
}

void before_finalize() {
  if (world_rank == victim) usleep(50'000);
  die_if(world_rank == victim);
}

void during_finalize() {
  synchronize();
  if (world_rank == victim) die_after(20'000);
  if (world_rank == 0) await_deaths(MPI_COMM_WORLD, 1);
}

void by_a_clean_exit() {
  synchronize();
  if (world_rank == victim) _exit(0);
  CHECK_EQ(receive_nothing(MPI_COMM_WORLD, victim), MPIX_ERR_PROC_FAILED);
}

void stalls_a_wildcard_until_acknowledged() {
  int value = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  if (world_rank == 0) {
    CHECK_OK(MPI_Irecv(&value, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &request));
  }
  synchronize();
  die_if(world_rank == victim);
  if (world_rank == world_size - 1) {
    await_file("acknowledged");
    CHECK_OK(MPI_Send(&world_rank, 1, MPI_INT, 0, 0, MPI_COMM_WORLD));
  }
  if (world_rank != 0) return;

  CHECK_EQ(MPI_Wait(&request, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED_PENDING);
  CHECK(request != MPI_REQUEST_NULL);
  int acknowledged = -1;
  CHECK_OK(MPIX_Comm_ack_failed(MPI_COMM_WORLD, 0, &acknowledged));
  CHECK_EQ(acknowledged, 0);
  CHECK_OK(MPIX_Comm_failure_ack(MPI_COMM_WORLD));
  MPI_Group group = MPI_GROUP_NULL;
  CHECK_OK(MPIX_Comm_failure_get_acked(MPI_COMM_WORLD, &group));
  CHECK(world_ranks_of(group) == std::vector{victim});
  signal_file("acknowledged");
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
  CHECK_EQ(value, world_size - 1);
}

// One receiver shares the victim's node, and one does not. Neither can get the whole message,
// however late the death: the victim has left MPI, and the end of its buffer cannot be read by
// single copy.
void after_matching_a_wildcard() {
  constexpr int bytes = 64 << 20;
  constexpr int page = 4096;
  auto* large = static_cast<char*>(
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  CHECK(large != MAP_FAILED);
  const std::vector receivers{0, world_size - 1};
  MPI_Request request = MPI_REQUEST_NULL;
  if (world_rank == victim) {
    for (const int receiver : receivers) {
      CHECK_OK(MPI_Isend(large, bytes, MPI_BYTE, receiver, 0, MPI_COMM_WORLD, &request));
      CHECK_OK(MPI_Send(nullptr, 0, MPI_INT, receiver, 1, MPI_COMM_WORLD));
    }
    CHECK(mprotect(large + bytes - page, page, PROT_NONE) == 0);
    signal_file("offered");
    for (const int receiver : receivers) await_file("matched" + std::to_string(receiver));
    die_if(true);
  }
  if (std::ranges::count(receivers, world_rank) == 0) return;

  CHECK_OK(MPI_Recv(nullptr, 0, MPI_INT, victim, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
  await_file("offered");
  CHECK_OK(MPI_Irecv(large, bytes, MPI_BYTE, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &request));
  signal_file("matched" + std::to_string(world_rank));
  CHECK_EQ(MPI_Wait(&request, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
  CHECK_EQ(request, MPI_REQUEST_NULL);
}

// The scenario's second number says how many creations come first. After eight, the members hold
// spare context ids, and create in another way.
void create_some_first(MPI_Comm comm) {
  for (long count = 0; numbers.size() > 1 && count < numbers[1]; ++count) {
    MPI_Comm copy = duplicate(comm);
    CHECK_OK(MPI_Comm_free(&copy));
  }
  if (numbers.size() > 1) synchronize(comm);
}

// A creation that the victim completed before it died succeeds at the slowest rank too.
void just_after_a_creation() {
  MPI_Comm comm = MPI_COMM_WORLD;
  auto random = shared_random();
  while (size_of(comm) > 2) {
    create_some_first(comm);
    const MPI_Comm copy = duplicate(comm);
    die_if(rank_in(copy) == static_cast<int>(random() % size_of(copy)));
    CHECK_EQ(MPI_Barrier(copy), MPIX_ERR_PROC_FAILED);
    comm = shrunk(copy);
  }
}

// Wherever a split succeeds, its result must be usable or revoked, although the victim is of
// another color and living members of this one may have seen the split fail.
void during_creations() {
  MPI_Comm comm = MPI_COMM_WORLD;
  auto random = shared_random();
  while (size_of(comm) > 4) {
    create_some_first(comm);
    const int chosen = static_cast<int>(random() % size_of(comm));
    const long delay = static_cast<long>(random() % 3000);
    if (rank_in(comm) == chosen) die_after(delay);
    MPI_Comm part = MPI_COMM_NULL;
    while (MPI_Comm_split(comm, rank_in(comm) == chosen, 0, &part) == MPI_SUCCESS) {
      const int code = MPI_Barrier(part);
      CHECK(code == MPI_SUCCESS || code == MPIX_ERR_REVOKED);
      CHECK_OK(MPI_Comm_free(&part));
    }
    CHECK_EQ(part, MPI_COMM_NULL);
    CHECK_EQ(failed_in(comm).size(), 1);
    comm = shrunk(comm);
  }
  check_works(comm);
}

void spares_a_creation_among_the_living() {
  MPI_Group world = MPI_GROUP_NULL;
  MPI_Group living = MPI_GROUP_NULL;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_excl(world, 1, &victim, &living);
  if (world_rank == victim) usleep(20'000);
  die_if(world_rank == victim);

  MPI_Comm comm = MPI_COMM_NULL;
  CHECK_EQ(MPI_Comm_create_group(MPI_COMM_WORLD, world, 5, &comm), MPIX_ERR_PROC_FAILED);
  CHECK_OK(MPI_Comm_create_group(MPI_COMM_WORLD, living, 5, &comm));
  check_works(comm);
}

void fails_both_sides_of_a_joining() {
  const int side = world_rank % 2;
  const MPI_Comm half = split(MPI_COMM_WORLD, side);
  synchronize();
  die_if(world_rank == world_size - 1);
  MPI_Comm inter = MPI_COMM_NULL;
  const int code = MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - side, 0, &inter);
  CHECK_EQ(code, MPIX_ERR_PROC_FAILED);
  CHECK_EQ(inter, MPI_COMM_NULL);
}

std::jmp_buf restart_point;
void jump_out(MPI_Comm* /*comm*/, int* code, ...) { std::longjmp(restart_point, *code); }
void throw_out(MPI_Comm* /*comm*/, int* code, ...) { throw int{*code}; }

// The two ways in which real programs leave their error handlers.
void leaves_through_the_handler() {
  MPI_Errhandler jump = MPI_ERRHANDLER_NULL;
  MPI_Errhandler throws = MPI_ERRHANDLER_NULL;
  MPI_Comm_create_errhandler(jump_out, &jump);
  MPI_Comm_create_errhandler(throw_out, &throws);
  static const MPI_Comm comm = duplicate();
  synchronize();
  die_if(world_rank == victim);

  MPI_Comm_set_errhandler(comm, jump);
  if (setjmp(restart_point) == 0) CHECK(MPI_Barrier(comm) < 0);
  MPI_Comm_set_errhandler(comm, throws);
  try {
    // The handler is told the cause, where the call itself would return MPI_ERR_IN_STATUS.
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Irecv(nullptr, 0, MPI_INT, victim, 0, comm, &request);
    CHECK(MPI_Waitall(1, &request, MPI_STATUSES_IGNORE) < 0);
  } catch (int code) {
    CHECK_EQ(code, MPIX_ERR_PROC_FAILED);
  }
  check_works(shrunk(comm));
}

void under_the_fatal_handler() {
  const MPI_Comm halo = duplicate();
  MPI_Comm_set_name(halo, "halo");
  MPI_Comm_set_errhandler(halo, MPI_ERRORS_ARE_FATAL);
  synchronize();
  if (world_rank == victim) std::raise(SIGKILL);
  if (world_rank == 3) MPI_Recv(nullptr, 0, MPI_INT, victim, 4, halo, MPI_STATUS_IGNORE);
  receive_nothing(MPI_COMM_WORLD, world_rank);
}

}  // namespace

int main(int argc, char** argv) {
  const char* rank = std::getenv("TOCSIN_RANK");
  die_if(std::strcmp(argv[1], "before_init") == 0 && std::atoi(rank) == victim);
  return run_scenario(
      argc, argv,
      {SCENARIO(before_init), SCENARIO(during_every_call), SCENARIO(before_finalize),
       SCENARIO(during_finalize), SCENARIO(by_a_clean_exit),
       SCENARIO(stalls_a_wildcard_until_acknowledged), SCENARIO(after_matching_a_wildcard),
       SCENARIO(just_after_a_creation), SCENARIO(during_creations),
       SCENARIO(spares_a_creation_among_the_living), SCENARIO(fails_both_sides_of_a_joining),
       SCENARIO(leaves_through_the_handler), SCENARIO(under_the_fatal_handler)});
}
