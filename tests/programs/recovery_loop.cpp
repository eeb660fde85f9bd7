// What a death does to the communicator of tocsin_start, and what tocsin_recover makes of it.
// No scenario revokes anything itself.
#include <tocsin/recovery.h>

#include "scenario.hpp"

namespace {

using namespace scenario;

constexpr int victim = 1;

int recoveries() {
  tocsin_status status{};
  tocsin_get_status(&status);
  return status.recoveries;
}

MPI_Comm start(int policy = TOCSIN_REPAIR) {
  MPI_Comm comm = MPI_COMM_NULL;
  CHECK_OK(tocsin_start(policy, nullptr, &comm));
  return comm;
}

// The documented loop.
template <typename Work>
void loop(MPI_Comm comm, Work work) {
  int result = TOCSIN_AGAIN;
  while (result == TOCSIN_AGAIN) result = tocsin_recover(&comm, work(comm));
  CHECK_OK(result);
}

// Kills the victim once all ranks are here. At the others, the agreement may already report that.
void lose_victim(MPI_Comm comm) {
  int flag = 1;
  MPIX_Comm_agree(comm, &flag);
  die_if(rank_in(comm) == victim);
}

std::string hint_of(MPI_Comm comm, const char* key) {
  MPI_Info info = MPI_INFO_NULL;
  char value[32] = "";
  int found = 0;
  CHECK_OK(MPI_Comm_get_info(comm, &info));
  CHECK_OK(MPI_Info_get(info, key, sizeof value - 1, value, &found));
  MPI_Info_free(&info);
  return value;
}

MPI_Win window_on_node(MPI_Comm comm, MPI_Comm& node) {
  MPI_Win win = MPI_WIN_NULL;
  void* memory = nullptr;
  CHECK_OK(MPI_Comm_split_type(comm, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node));
  CHECK_OK(MPI_Win_allocate_shared(8, 8, MPI_INFO_NULL, node, &memory, &win));
  return win;
}

// Each node's first rank waits for the victim, and the others wait for it in a fence. The second
// death hits the repaired communicator.
void frees_a_fence() {
  loop(start(), [](MPI_Comm comm) {
    MPI_Comm node = MPI_COMM_NULL;
    MPI_Win win = window_on_node(comm, node);
    CHECK_OK(MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN));
    const MPI_Comm copy = duplicate(comm);
    const MPI_Comm column = split(copy, rank_in(node));
    const bool faulty = recoveries() < 2;
    if (faulty) lose_victim(comm);

    const int error =
        faulty && rank_in(node) == 0 ? receive_nothing(comm, victim) : MPI_Win_fence(0, win);
    CHECK(faulty ? is_fault(error) : error == MPI_SUCCESS);
    for (const MPI_Comm derived : {node, copy, column}) CHECK_EQ(is_revoked(derived), faulty);
    if (error == MPI_SUCCESS) CHECK_OK(MPI_Win_free(&win));
    return error;
  });
}

// The victim's neighbours stay outside MPI until all the others have had an error.
void frees_ranks_whose_partners_live() {
  loop(start(), [](MPI_Comm comm) {
    if (recoveries() > 0) return MPI_Barrier(comm);
    const int rank = rank_in(comm);
    lose_victim(comm);
    if (std::abs(rank - victim) == 1) {
      for (int other = victim + 2; other < world_size; ++other) {
        await_file("freed." + std::to_string(other));
      }
    }
    const int error = receive_nothing(comm, (rank + world_size - 1) % world_size);
    CHECK_EQ(error, MPIX_ERR_REVOKED);
    signal_file("freed." + std::to_string(rank));
    return error;
  });
}

void under_a_fatal_window() {
  const MPI_Comm comm = start();
  MPI_Comm node = MPI_COMM_NULL;
  const MPI_Win win = window_on_node(comm, node);
  lose_victim(comm);
  await_deaths(comm, 1);
  MPI_Win_fence(0, win);
}

void keys_turn_it_off() {
  const MPI_Comm first = start();
  if (recoveries() == 0) {
    set_hint(first, "mpi_error_range", "operation");
    set_hint(first, "tocsin_revoke_derived", "false");
  }
  loop(first, [](MPI_Comm comm) {
    static MPI_Comm earlier = MPI_COMM_NULL;
    if (earlier != MPI_COMM_NULL) CHECK(!is_revoked(earlier));
    if (recoveries() == 2) return MPI_Barrier(comm);
    earlier = duplicate(comm);
    lose_victim(comm);
    await_deaths(comm, 1);
    CHECK(!is_revoked(comm));
    int flag = 1;
    return MPIX_Comm_agree(comm, &flag);  // So that nobody revokes before all have looked.
  });
}

// The first number is the policy. Only the first processes set the key, and only once.
void keeps_its_keys() {
  const MPI_Comm first = start(static_cast<int>(numbers.at(0)));
  if (recoveries() == 0) set_hint(first, "mpi_error_uniform", "coll");
  loop(first, [](MPI_Comm comm) {
    CHECK(hint_of(comm, "mpi_error_uniform") == "coll");
    CHECK(hint_of(comm, "mpi_error_range") == "group");
    CHECK(hint_of(comm, "tocsin_revoke_derived") == "true");
    if (recoveries() < 2) lose_victim(comm);
    return MPI_Barrier(comm);
  });
}

// As if the fault had come while the ranks were setting the key.
void settles_keys_that_differ() {
  loop(start(), [](MPI_Comm comm) {
    if (recoveries() == 0) {
      if (rank_in(comm) % 2 == 0) set_hint(comm, "mpi_error_uniform", "coll");
      lose_victim(comm);
      return receive_nothing(comm, victim);
    }
    CHECK(hint_of(comm, "mpi_error_uniform") == "local");
    return MPI_Barrier(comm);
  });
}

// Each even rank waits for the victim, and its partner waits for it: in a pair that names no
// parent, in one that descends from MPI_COMM_SELF, and then while a pair is being made.
void frees_pairs_without_a_parent() {
  loop(start(), [](MPI_Comm comm) {
    const int rank = rank_in(comm);
    const int ranks[] = {rank & ~1, rank | 1};
    MPI_Group all = MPI_GROUP_NULL;
    MPI_Group two = MPI_GROUP_NULL;
    MPI_Comm_group(comm, &all);
    MPI_Group_incl(all, 2, ranks, &two);
    MPI_Comm pairs[2] = {};
    const auto make_pair = [&] {
      return MPI_Comm_create_from_group(two, "pair", MPI_INFO_NULL, MPI_ERRORS_RETURN, &pairs[0]);
    };
    CHECK_OK(make_pair());
    CHECK_OK(MPI_Intercomm_create(MPI_COMM_SELF, 0, comm, rank ^ 1, 0, &pairs[1]));
    MPI_Comm_set_errhandler(pairs[1], MPI_ERRORS_RETURN);
    if (recoveries() == 3) return MPI_Barrier(pairs[0]);

    lose_victim(comm);
    const int error = rank % 2 == 0      ? receive_nothing(comm, victim)
                      : recoveries() < 2 ? MPI_Barrier(pairs[recoveries()])
                                         : make_pair();
    CHECK(is_fault(error));
    return error;
  });
}

// The first number is how many context ids rank 0's node has. It is left with none, which the
// repair finds out only after it has started the replacement.
void runs_out_of_groups_halfway() {
  MPI_Comm comm = start();
  for (long used = 0; world_rank == 0 && used < numbers.at(0); ++used) duplicate(MPI_COMM_SELF);
  lose_victim(comm);
  CHECK_EQ(tocsin_recover(&comm, MPI_Barrier(comm)), TOCSIN_ERR_SYSTEM);
  if (world_rank == 0) std::printf("%s\n", tocsin_error_text());
}

}  // namespace

int main(int argc, char** argv) {
  std::printf("started\n");
  std::fflush(stdout);
  return run_scenario(argc, argv,
                      {SCENARIO(frees_a_fence), SCENARIO(frees_ranks_whose_partners_live),
                       SCENARIO(frees_pairs_without_a_parent), SCENARIO(under_a_fatal_window),
                       SCENARIO(keys_turn_it_off), SCENARIO(keeps_its_keys),
                       SCENARIO(settles_keys_that_differ), SCENARIO(runs_out_of_groups_halfway)});
}
