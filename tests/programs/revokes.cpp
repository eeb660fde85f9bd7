// Which ranks and communicators a revoke reaches, and which it must not affect.
#include <thread>

#include "blocking_calls.hpp"
#include "scenario.hpp"

namespace {

using namespace scenario;

// Depending on which rank skips the call, the others block in a different phase of it.
void ends_every_call() {
  const MPI_Comm other = duplicate();
  for (int revoker = 0; revoker < world_size; ++revoker) {
    std::vector<Call> calls = point_to_point_calls(revoker);
    for (const Call& call : collective_calls()) calls.push_back(call);
    for (const Call& call : calls) {
      MPI_Comm comm = duplicate();
      if (world_rank == revoker) {
        usleep(1000);
        CHECK_OK(MPIX_Comm_revoke(comm));
      }
      CHECK_EQ(call(comm), MPIX_ERR_REVOKED);
      CHECK(is_revoked(comm));
      CHECK_OK(MPI_Comm_free(&comm));
      check_works(other);
    }
  }
}

void passes_ranks_that_compute() {
  const MPI_Comm comm = duplicate();
  synchronize();
  if (world_rank == 0) CHECK_OK(MPIX_Comm_revoke(comm));
  if (world_rank == world_size - 1) {
    CHECK_EQ(receive_nothing(comm, 1), MPIX_ERR_REVOKED);
    signal_file("heard");
  }
  await_file("heard");
  CHECK_EQ(receive_nothing(comm, MPI_ANY_SOURCE), MPIX_ERR_REVOKED);
}

void outlives_its_origin() {
  const MPI_Comm comm = duplicate();
  synchronize();
  if (world_rank == 0) {
    CHECK_OK(MPIX_Comm_revoke(comm));
    die_if(true);
  }
  CHECK_EQ(receive_nothing(comm, world_rank == 1 ? 2 : 1), MPIX_ERR_REVOKED);
  await_deaths(comm, 1);  // The revoke may have come first, and an untold death fails the job.
}

// A rank that sleeps outside MPI has not yet seen the decision that gives the group its context id.
void overtakes_the_creation() {
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_OK(MPIX_Comm_ishrink(MPI_COMM_WORLD, &comm, &request));
  if (world_rank != 0) await_file("revoked");
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
  if (world_rank == 0) {
    CHECK_OK(MPIX_Comm_revoke(comm));
    CHECK_OK(MPI_Comm_free(&comm));
    signal_file("revoked");
  } else {
    CHECK_EQ(receive_nothing(comm, 0), MPIX_ERR_REVOKED);
  }
}

// The first rank to have a new communicator revokes it, which must not fail the creation elsewhere.
void spares_the_creation_of_its_target() {
  const int side = world_rank % 2;
  const MPI_Comm half = split(MPI_COMM_WORLD, side);
  for (int round = 0; round < 100; ++round) {
    MPI_Comm inter = MPI_COMM_NULL;
    CHECK_OK(MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - side, 0, &inter));
    CHECK_OK(MPIX_Comm_revoke(inter));
    MPI_Comm copy = duplicate();
    CHECK_OK(MPIX_Comm_revoke(copy));
    CHECK_OK(MPI_Comm_free(&copy));
    CHECK_OK(MPI_Comm_free(&inter));
  }
}

void spares_derived_communicators() {
  const MPI_Comm grid = duplicate();
  const MPI_Comm row = split(grid, world_rank / 4);
  synchronize();
  if (world_rank == 0) CHECK_OK(MPIX_Comm_revoke(grid));
  CHECK_EQ(receive_nothing(grid, 0), MPIX_ERR_REVOKED);
  check_works(row);
}

void reaches_derived_communicators_on_request() {
  const MPI_Comm grid = duplicate();
  const MPI_Comm row = split(grid, world_rank / 4);
  set_hint(grid, "tocsin_revoke_derived", "true");
  MPI_Comm between = duplicate(grid);
  const MPI_Comm column = split(between, world_rank % 4);
  CHECK_OK(MPI_Comm_free(&between));
  synchronize();

  if (world_rank == 0) CHECK_OK(MPIX_Comm_revoke(grid));
  CHECK_EQ(receive_nothing(world_rank % 2 == 0 ? row : column, MPI_ANY_SOURCE), MPIX_ERR_REVOKED);
  CHECK_EQ(receive_nothing(world_rank % 2 == 0 ? column : row, MPI_ANY_SOURCE), MPIX_ERR_REVOKED);
  check_works(shrunk(grid));
  check_works(MPI_COMM_WORLD);
}

// Some members have freed the ancestor, and the others send no notice for what was derived from it.
void reaches_derived_communicators_whose_ancestor_is_freed() {
  MPI_Comm grid = duplicate();
  set_hint(grid, "tocsin_revoke_derived", "true");
  const MPI_Comm column = split(grid, world_rank % 4);
  if (world_rank != 0) CHECK_OK(MPI_Comm_free(&grid));
  synchronize();

  if (world_rank == 0) CHECK_OK(MPIX_Comm_revoke(grid));
  CHECK_EQ(receive_nothing(column, MPI_ANY_SOURCE), MPIX_ERR_REVOKED);
}

// The others are outside MPI throughout, so the revoke can need nothing from them.
void comes_from_a_second_thread() {
  const MPI_Comm comm = duplicate();
  synchronize();
  if (world_rank == 0) {
    std::thread revoker([&] {
      usleep(20'000);
      CHECK_OK(MPIX_Comm_revoke(comm));
    });
    CHECK_EQ(MPI_Barrier(comm), MPIX_ERR_REVOKED);
    revoker.join();
    signal_file("out");
  }
  await_file("out");
  CHECK_EQ(MPI_Barrier(comm), MPIX_ERR_REVOKED);
}

void ends_many_busy_communicators() {
  constexpr int count = 200;
  std::vector<MPI_Comm> comms;
  std::vector<MPI_Request> requests(count, MPI_REQUEST_NULL);
  for (int index = 0; index < count; ++index) {
    comms.push_back(duplicate());
    if (index % world_size != world_rank) CHECK_OK(MPI_Ibarrier(comms[index], &requests[index]));
  }
  for (int index = world_rank; index < count; index += world_size) {
    CHECK_OK(MPIX_Comm_revoke(comms[index]));
  }
  for (int index = count - 1; index >= 0; --index) {
    const int expected = requests[index] == MPI_REQUEST_NULL ? MPI_SUCCESS : MPIX_ERR_REVOKED;
    CHECK_OK(MPI_Comm_free(&comms[index]));
    CHECK_EQ(MPI_Wait(&requests[index], MPI_STATUS_IGNORE), expected);
  }
}

// Each wave makes many groups and revokes most at once. Nobody waits for some of those notices, so
// they are still on their way when the next wave uses the ids again. The numbers are a seed and how
// many waves.
void comes_in_waves() {
  enum Treatment { spared, awaited, ignored, treatment_count };
  std::mt19937 random = shared_random();
  for (long wave = 0; wave < numbers.at(1); ++wave) {
    std::vector<std::pair<MPI_Comm, Treatment>> groups;
    for (int index = 0; index < 12; ++index) {
      const int colors = 1 + static_cast<int>(random() % 6);
      const int color = (world_rank / (1 + static_cast<int>(random() % 4))) % colors;
      groups.emplace_back(colors == 1 ? shrunk(MPI_COMM_WORLD) : split(MPI_COMM_WORLD, color),
                          static_cast<Treatment>(random() % treatment_count));
    }
    for (const auto& [comm, treatment] : groups) {
      const bool is_revoker = static_cast<int>(random() % size_of(comm)) == rank_in(comm);
      if (is_revoker && treatment != spared) CHECK_OK(MPIX_Comm_revoke(comm));
    }
    for (auto& [comm, treatment] : groups) {
      if (treatment == awaited) CHECK_EQ(receive_nothing(comm, MPI_ANY_SOURCE), MPIX_ERR_REVOKED);
      if (treatment == spared) check_works(comm);
      CHECK(treatment != spared || !is_revoked(comm));
      CHECK_OK(MPI_Comm_free(&comm));
    }
  }
}

void follows_a_death_in_range() {
  const MPI_Comm everyone = duplicate();
  const MPI_Comm half = split(MPI_COMM_WORLD, world_rank % 2);
  const MPI_Comm watchful_half = duplicate(half);
  set_hint(everyone, "mpi_error_range", "group");
  set_hint(half, "mpi_error_range", "group");
  set_hint(watchful_half, "mpi_error_range", "universe");
  synchronize();
  die_if(world_rank == 0);

  CHECK_EQ(receive_nothing(everyone, 1), MPIX_ERR_REVOKED);
  CHECK_EQ(receive_nothing(watchful_half, 1), MPIX_ERR_REVOKED);
  CHECK_EQ(is_revoked(half), world_rank % 2 == 0);
  CHECK(!is_revoked(MPI_COMM_WORLD));
}

// The first number is how many ranks revoke once rank 0 has died.
void storm() {
  synchronize();
  die_if(world_rank == 0);
  const int code = receive_nothing(MPI_COMM_WORLD, 0);
  CHECK(is_fault(code));
  if (world_rank <= numbers.at(0)) CHECK_OK(MPIX_Comm_revoke(MPI_COMM_WORLD));
  CHECK_EQ(receive_nothing(MPI_COMM_WORLD, 1), MPIX_ERR_REVOKED);
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(
      argc, argv,
      {SCENARIO(ends_every_call), SCENARIO(passes_ranks_that_compute),
       SCENARIO(outlives_its_origin), SCENARIO(overtakes_the_creation),
       SCENARIO(spares_the_creation_of_its_target), SCENARIO(spares_derived_communicators),
       SCENARIO(reaches_derived_communicators_on_request),
       SCENARIO(reaches_derived_communicators_whose_ancestor_is_freed),
       SCENARIO(comes_from_a_second_thread), SCENARIO(ends_many_busy_communicators),
       SCENARIO(comes_in_waves), SCENARIO(follows_a_death_in_range), SCENARIO(storm)});
}
