#include <gmock/gmock.h>

#include "sim/scenarios/job_workload.hpp"

namespace tocsin::protocol {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;
using Seat = std::shared_ptr<const std::optional<NodeId>>;

NodeId await_seat(sim::Cluster& cluster, const Seat& seat) {
  EXPECT_TRUE(cluster.run_until([&](const sim::Cluster&) { return seat->has_value(); }, 60s));
  return seat->value();
}

void await_eviction(sim::Cluster& cluster, NodeId node) {
  EXPECT_TRUE(cluster.run_until(
      [&](const sim::Cluster&) { return cluster.checker().is_evicted(node); }, 60s));
}

TEST(Admission, TwoClaimsToTheNextSeatGetOneSeatEach) {
  sim::Cluster cluster({.nodes = 3, .seed = sim::test_seed()});
  const Seat one = cluster.join();
  const Seat other = cluster.join();
  EXPECT_THAT((sim::Nodes{await_seat(cluster, one), await_seat(cluster, other)}),
              UnorderedElementsAre(node_at(3), node_at(4)));
  cluster.settle();
  EXPECT_EQ(cluster.live_nodes().size(), 5);
}

TEST(Admission, AJoinThatRacesAnEvictionFollowsIt) {
  sim::Cluster cluster({.nodes = 5, .seed = sim::test_seed()});
  cluster.machine(node_at(1)).power_off();
  EXPECT_EQ(await_seat(cluster, cluster.join()), node_at(5));
  EXPECT_TRUE(cluster.checker().is_evicted(node_at(1)));
  cluster.settle();
}

TEST(Admission, AMinorityCannotRecruitAMajority) {
  sim::Cluster cluster({.nodes = 5, .seed = sim::test_seed()});
  for (const std::size_t index : {0, 1, 2}) cluster.network().cut_off({node_at(index)});
  const std::array seats{cluster.join(), cluster.join(), cluster.join()};
  cluster.run_for(30s);
  EXPECT_TRUE(cluster.views().empty());

  cluster.network().heal_all();
  for (const Seat& seat : seats) await_seat(cluster, seat);
  cluster.settle();
  EXPECT_EQ(cluster.live_nodes().size(), 8);
}

TEST(Admission, MachinesThatDieWhileJoiningNeverCostTheMajority) {
  for (const std::size_t founders : {1, 2, 3, 8}) {
    sim::Cluster cluster({.nodes = founders, .seed = sim::test_seed()});
    for (int count = 0; count < 20; ++count) cluster.join(10ms);
    cluster.run_for(30s);
    ASSERT_GT(cluster.all_nodes().size(), founders) << "this scenario needs one to be admitted";
    cluster.settle();
    EXPECT_EQ(cluster.live_nodes().size(), founders);
  }
}

TEST(Admission, AnOldAgentThatWakesAfterItsSuccessorHasJoinedIsFenced) {
  sim::Cluster cluster({.nodes = 3, .seed = sim::test_seed()});
  cluster.machine(node_at(0)).pause();
  await_seat(cluster, cluster.join());
  cluster.settle();
  EXPECT_EQ(cluster.machine(node_at(0)).events<MustExit>().at(0).reason, ExitReason::evicted);
  EXPECT_THAT(cluster.live_nodes(), ElementsAre(node_at(1), node_at(2), node_at(3)));
}

TEST(Admission, AClaimForAnotherJobOrOneThatHasItsSeatChangesNothing) {
  sim::Cluster cluster({.nodes = 3, .seed = sim::test_seed()});
  await_seat(cluster, cluster.join());
  cluster.machine(node_at(0)).submit([&](Node& node, Instant now) {
    const SeatClaim seated = cluster.views().at(0).admissions.at(0).claim;
    std::ignore = node.on_join_request(
        now, {.claim = seated, .job = node.settings().job, .has_caught_up = true});
    std::ignore = node.on_join_request(now, {.claim = {1}, .job = JobId{1}, .has_caught_up = true});
  });
  cluster.run_for(10s);
  EXPECT_EQ(cluster.views().size(), 1);
}

TEST(Admission, AJobThatGrowsPastACompleteOverlayEvictsNobody) {
  sim::Cluster cluster({.nodes = 2, .seed = sim::test_seed()});
  std::vector<Seat> seats(68);
  std::ranges::generate(seats, [&] { return cluster.join(); });
  for (const Seat& seat : seats) await_seat(cluster, seat);
  cluster.run_for(10s);
  cluster.settle();
  EXPECT_EQ(cluster.live_nodes().size(), 70);
}

// The view log comes to need several datagrams.
TEST(Admission, EveryHostOfAProtectedJobIsReplacedManyTimes) {
  sim::Cluster cluster({.nodes = 16, .seed = sim::test_seed()});
  sim::JobWorkload job(
      cluster, {.shape = {.host_count = 16, .spare_count = 1, .rank_count = 15}, .protect = true},
      {.run_max = 10'000h});
  cluster.run_for(1s);
  for (Generation lost = 0; lost < 64; ++lost) {
    cluster.machine(node_at(lost)).power_off();
    await_eviction(cluster, node_at(lost));
    cluster.run_for(1s);
    ASSERT_TRUE(job.is_in(lost + 1, Phase::run));
    await_seat(cluster, cluster.join());
    cluster.run_for(1s);
  }
  EXPECT_EQ(cluster.live_nodes().size(), 16);
  const Placement& placement = job.host(node_at(70)).recovery().plan().placement;
  for (const Placement::Block& block : placement.blocks())
    EXPECT_EQ(placement.ranks_on(block.host).size(), 1);
}

TEST(Admission, ANewcomerThatOutlivesEveryVoterDoesNotCarryTheJobOn) {
  sim::Cluster cluster({.nodes = 1, .seed = sim::test_seed()});
  sim::JobWorkload job(cluster, {.protect = true}, {.run_max = 10'000h});
  const NodeId newcomer = await_seat(cluster, cluster.join());
  cluster.run_for(1s);
  cluster.machine(node_at(0)).kill_agent();
  cluster.run_for(10s);
  EXPECT_TRUE(job.host(newcomer).recovery().is_orphaned());
}

TEST(Admission, ALateRequestDoesNotMakeItsOwnSeatCountAsRestarted) {
  sim::Cluster cluster({.nodes = 2, .seed = sim::test_seed()});
  const NodeId newcomer = await_seat(cluster, cluster.join());
  cluster.settle();
  const SeatClaim claim = cluster.views().back().admissions.at(0).claim;
  cluster.machine(node_at(0)).submit([&](Node& node, Instant now) {
    node.set_workload(now, {.is_resumed_if_it_ends = true});
    const JobId job = node.on_join_request(now, {claim}).job;
    std::ignore = node.on_join_request(now, {claim, job, 0, true}, newcomer);
  });
  cluster.run_for(1s);
  for (const NodeId node : cluster.all_nodes()) cluster.network().cut_off({node});
  cluster.run_for(20s);
  EXPECT_TRUE(cluster.machine(node_at(0)).is_alive());
}

class Joins : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Joins, KeepEveryPromiseAmongRandomFaults) {
  constexpr std::uint64_t seeds_per_batch = 25;
  for (std::uint64_t index = 0; index < seeds_per_batch; ++index)
    sim::run_joins(sim::test_seed() + GetParam() * seeds_per_batch + index);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Joins, testing::Range<std::uint64_t>(0, 4));

}  // namespace
}  // namespace tocsin::protocol
