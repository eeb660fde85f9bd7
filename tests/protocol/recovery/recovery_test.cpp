#include <gmock/gmock.h>

#include "sim/scenarios/job_workload.hpp"

namespace tocsin::protocol {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Four hosts with two ranks each, and a spare. The checks of sim::JobChecker are always on.
class Rollback : public testing::Test {
 protected:
  void reach(Generation generation, Phase phase) {
    for (int step = 0; !job.is_in(generation, phase); ++step) {
      ASSERT_LT(step, 100'000);
      cluster.run_for(200us);
    }
  }
  [[nodiscard]] const Plan& plan() { return job.host(node_at(3)).recovery().plan(); }

  sim::Cluster cluster{{.nodes = 5, .seed = sim::test_seed()}};
  sim::JobWorkload job{
      cluster,
      {.shape = {.host_count = 5, .spare_count = 1, .rank_count = 8}, .protect = true},
      {.run_max = 10'000h}};
};

TEST_F(Rollback, ACrashedRankLeavesEveryRankWhereItWas) {
  reach(0, Phase::run);
  const Placement before = plan().placement;
  job.host(node_at(1)).crash_rank();
  reach(1, Phase::run);
  EXPECT_EQ(plan().placement, before);
}

TEST_F(Rollback, ALostHostsRanksGoToTheSpareAndTheNextOnesToALivingHost) {
  reach(0, Phase::run);
  cluster.machine(node_at(0)).power_off();
  reach(1, Phase::run);
  EXPECT_EQ(plan().placement.host_of(node_at(0)), node_at(4));
  cluster.machine(node_at(2)).crash();
  reach(2, Phase::run);
  EXPECT_THAT(plan().placement.ranks_on(node_at(1)), ElementsAre(2, 3, 4, 5));
}

TEST_F(Rollback, ALostHostIsRememberedUntilRanksHaveRunAgain) {
  reach(0, Phase::run);
  cluster.machine(node_at(1)).crash();
  reach(1, Phase::undo);
  job.host(node_at(2)).crash_rank();
  reach(2, Phase::undo);
  EXPECT_THAT(plan().lost, ElementsAre(node_at(1)));
  reach(2, Phase::run);
  EXPECT_THAT(plan().lost, IsEmpty());
}

TEST_F(Rollback, PlacementGoesRoundAHostThatCannotStartRanks) {
  reach(0, Phase::run);
  job.host(node_at(2)).make_unfit();
  job.host(node_at(0)).crash_rank();
  reach(2, Phase::run);
  EXPECT_EQ(plan().placement.host_of(node_at(2)), node_at(4));
  EXPECT_THAT(plan().lost, IsEmpty());
  EXPECT_THAT(cluster.checker().views(), IsEmpty());
}

TEST(Exclusions, OnlyTheNewestCountBeyondHalfOfTheLiveHosts) {
  Exclusions exclusions(4);
  exclusions.add({.host = node_at(0), .sequence = 3});
  exclusions.add({.host = node_at(1), .sequence = 1});
  exclusions.add({.host = node_at(2), .sequence = 2});
  exclusions.add({.host = node_at(0), .sequence = 1});
  EXPECT_THAT(exclusions.in_force(),
              ElementsAre(exclusions.stated_by(node_at(0)), exclusions.stated_by(node_at(2))));
  exclusions.on_eviction(node_at(3));
  EXPECT_THAT(exclusions.in_force(), ElementsAre(exclusions.stated_by(node_at(0))));
}

TEST(Exclusions, EachHalvingKeepsHalfOfTheHostsInUseAndOneAtLeast) {
  Exclusions exclusions(7);
  std::uint8_t halvings = 0;
  for (const std::size_t count_max : {3, 5, 6, 6}) {
    exclusions.add({.host = node_at(halvings), .sequence = 1, .halvings = halvings});
    EXPECT_EQ(exclusions.count_max(), count_max);
    ++halvings;
  }
}

// A share of what `tocsin-sim sweep recoveries` runs.
class Recoveries : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Recoveries, BreakNoPromise) {
  constexpr std::uint64_t seeds_per_batch = 25;
  const std::uint64_t first = sim::test_seed() + GetParam() * seeds_per_batch;
  for (std::uint64_t seed = first; seed < first + seeds_per_batch; ++seed)
    sim::run_recoveries(seed);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Recoveries, testing::Range<std::uint64_t>(0, 8));

}  // namespace
}  // namespace tocsin::protocol
