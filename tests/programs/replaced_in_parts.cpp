// Each half of the job replaces its dead by MPI_Comm_spawn, the lower half first. It prints digests
// of its sums before and after, and of those of workers that its rank 0 then spawns by itself.
//
//   replaced_in_parts calm|shrink|subset
//
// That says how the survivors get their communicator. With `calm`, nobody dies.
#include <array>
#include <bit>
#include <cmath>

#include "scenario.hpp"

namespace {

using namespace scenario;

constexpr std::array victims{1, 4};

void print_sums(const char* when, MPI_Comm comm) {
  std::array<double, 64> sums{};
  for (int index = 0; double& term : sums) term = std::sin(rank_in(comm) * 100 + ++index);
  CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, sums.data(), sums.size(), MPI_DOUBLE, MPI_SUM, comm));
  std::uint64_t digest = 0;
  for (const double sum : sums) digest = digest * 31 + std::bit_cast<std::uint64_t>(sum);
  if (rank_in(comm) == 0) std::printf("%s bits=x%lx\n", when, digest);
}

MPI_Comm spawn(const char* role, int count, MPI_Comm parents) {
  char* arguments[] = {const_cast<char*>(role), nullptr};
  MPI_Comm family = MPI_COMM_NULL;
  CHECK_OK(MPI_Comm_spawn(program_invocation_name, arguments, count, MPI_INFO_NULL, 0, parents,
                          &family, MPI_ERRCODES_IGNORE));
  return family;
}

MPI_Comm merged(MPI_Comm family, int rank) {
  MPI_Comm both = MPI_COMM_NULL;
  CHECK_OK(MPI_Intercomm_merge(family, 0, &both));
  return split(both, 0, rank);
}

MPI_Comm without_victims(MPI_Comm comm) {
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Comm rest = MPI_COMM_NULL;
  CHECK_OK(MPI_Comm_group(comm, &group));
  CHECK_OK(MPI_Group_excl(group, victims.size(), victims.data(), &group));
  CHECK_OK(MPI_Comm_create_group(comm, group, 0, &rest));
  return rest;
}

void run_half(const std::string& way) {
  const int rank = rank_in(MPI_COMM_WORLD);
  const bool is_upper = rank >= size_of(MPI_COMM_WORLD) / 2;
  MPI_Comm half = split(MPI_COMM_WORLD, is_upper, -rank);
  const int place = rank_in(half);
  print_sums("before", half);
  synchronize();
  if (is_upper) await_file("mended");
  if (way != "calm") {
    die_if(place == victims[0] || place == victims[1]);
    for (const int victim : victims) CHECK(is_fault(receive_nothing(half, victim)));
    const MPI_Comm survivors = way == "shrink" ? shrunk(half) : without_victims(half);
    CHECK_OK(MPI_Comm_free(&half));
    half = merged(spawn("replacement", victims.size(), survivors), place);
  }
  print_sums("after", half);
  if (place == 0) spawn("worker", 7, MPI_COMM_SELF);
  signal_file("mended");
}

}  // namespace

int main(int argc, char** argv) {
  const std::string role = argv[1];
  MPI_Comm parents = MPI_COMM_NULL;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_get_parent(&parents);
  if (role == "replacement") {
    print_sums("after", merged(parents, victims.at(rank_in(MPI_COMM_WORLD))));
  } else if (role == "worker") {
    print_sums("workers", MPI_COMM_WORLD);
  } else {
    run_half(role);
  }
  return MPI_Finalize();
}
