#include "launch/cores/mapping.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/error.hpp"
#include "launch/options.hpp"

namespace tocsin::launch {
namespace {

// Two sockets of two cores, each of two hardware threads.
Topology machine() {
  const std::vector<Core> sockets{{0, 1, 2, 3}, {4, 5, 6, 7}};
  return {{Level::hwthread, {{0}, {1}, {2}, {3}, {4}, {5}, {6}, {7}}},
          {Level::core, {{0, 1}, {2, 3}, {4, 5}, {6, 7}}},
          {Level::numa, sockets},
          {Level::socket, sockets}};
}

// The threads of each rank, as in "01 23".
std::string bound(const std::string& flags, std::size_t rank_count) {
  const RunOptions options = parse_run_options("mpiexec", split_command(flags + " -ppn 1 model"));
  std::vector<std::string> ranks;
  for (const cpu_set_t& share : map_ranks(machine(), options.binding, rank_count)) {
    ranks.emplace_back();
    for (int thread = 0; thread < 8; ++thread) {
      if (CPU_ISSET(thread, &share)) ranks.back() += std::to_string(thread);
    }
  }
  return fmt::format("{}", fmt::join(ranks, " "));
}

TEST(Mapping, RanksAreBoundAsTheFlagsSay) {
  EXPECT_EQ(bound("--bind-to core", 2), "01 23");
  EXPECT_EQ(bound("--bind-to core", 5), "0 1 2 3 4");
  EXPECT_EQ(bound("--bind-to hwthread", 2), "0 1");
  EXPECT_EQ(bound("--bind-to core --use-hwthread-cpus", 2), "0 1");
  EXPECT_EQ(bound("--bind-to core:2", 2), "0123 4567");
  EXPECT_EQ(bound("--bind-to socket", 3), "0123 4567 0123");
  EXPECT_EQ(bound("--bind-to numa --map-by core", 3), "0123 0123 4567");
  EXPECT_EQ(bound("--bind-to core --map-by Socket", 4), "01 45 23 67");
  EXPECT_EQ(bound("--bind-to core --map-by socket --rank-by core", 3), "01 23 45");
  EXPECT_EQ(bound("--map-by ppr:2:package:PE=1", 4), "01 23 45 67");
  EXPECT_EQ(bound("--map-by ppr:1:numa", 2), "0123 4567");
  EXPECT_EQ(bound("--mca hwloc_base_binding_policy socket", 2), "0123 4567");
}

TEST(Mapping, TooManyRanksShareSocketsButNeverACore) {
  EXPECT_EQ(bound("--bind-to core", 9), "");
  EXPECT_THAT(bound("--bind-to socket", 9), testing::EndsWith("4567 0123"));
  EXPECT_THROW(bound("--map-by slot:PE=4", 3), Error);
  EXPECT_THROW(bound("--map-by ppr:1:socket", 3), Error);
}

}  // namespace
}  // namespace tocsin::launch
