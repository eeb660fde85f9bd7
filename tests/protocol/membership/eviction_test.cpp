// Promises 7, 8 and 11: any failed node is detected and evicted, and never comes back.
#include "scenario.hpp"

namespace tocsin::protocol {
namespace {

TOCSIN_SCENARIO_SUITE(Loss, 2);
TOCSIN_SCENARIO_SUITE(LossAmongThree, 3);
TOCSIN_SCENARIO_SUITE(LossAmongMany, 16);
TOCSIN_SCENARIO_SUITE(LossAmongHundreds, 100);

TEST_P(Loss, ASilentNodeGoesWithinFiveSeconds) {
  const Nodes victim = some(1);
  cluster.machine(victim[0]).power_off();
  EXPECT_TRUE(survivors_evict(victim, 5s));
  EXPECT_THAT(causes(), ElementsAre(EvictionCause::silent));
  expect_final_losses(victim);
}

TEST(LossOnASlowNetwork, ASilentNodeStillGoesWithinFiveSeconds) {
  for (std::size_t run = 0; run < 32; ++run) {
    sim::Cluster cluster(
        {.nodes = 16, .seed = sim::test_seed() + run, .network = {.delay = 200ms}});
    cluster.run_for(4s + cluster.random().up_to(1s));
    const NodeId victim = node_at(run % 16);
    cluster.machine(victim).power_off();
    EXPECT_TRUE(sim::run_until_evicted(cluster, {victim}, 5s)) << run;
  }
}

TEST_P(Loss, ANodeWhoseProgramsAreGoneGoesWithinOneSecond) {
  const Nodes victim = some(1);
  cluster.machine(victim[0]).crash();
  EXPECT_TRUE(survivors_evict(victim, 1s));
  EXPECT_THAT(causes(), ElementsAre(EvictionCause::refused));
  expect_final_losses(victim);
}

TEST_P(Loss, AFrozenNodeGoesAfterThirtySecondsAndExitsWhenThawed) {
  const Nodes victim = some(1);
  sim::Machine& frozen = cluster.machine(victim[0]);
  frozen.pause();
  cluster.run_for(30s);
  EXPECT_THAT(evicted(), IsEmpty());
  EXPECT_TRUE(survivors_evict(victim, 2s));
  EXPECT_THAT(causes(), ElementsAre(EvictionCause::frozen));
  cluster.run_for(8s);

  const Instant thaw = cluster.now();
  cluster.ranks_on(victim[0])[0].revoke(world_group(0));
  expect_final_losses(victim);
  EXPECT_LT(frozen.lease_until(), thaw) << "queued heartbeats must not renew the lease";
  EXPECT_EQ(exited(ExitReason::evicted), victim);
  EXPECT_FALSE(cluster.machine(node_at(0)).is_revoked(world_group(0)));
}

TEST_P(Loss, ANodeCutOffForTenSecondsIsFenced) {
  const Nodes victim = some(1);
  const sim::SimulatedNetwork::CutId cut = cluster.network().cut_off(victim);
  ASSERT_TRUE(survivors_evict(victim, 5s));
  EXPECT_LT(cluster.machine(victim[0]).lease_until(), cluster.now());

  cluster.ranks_on(victim[0])[0].revoke(world_group(0));
  cluster.run_for(6s);
  cluster.network().heal(cut);
  expect_final_losses(victim);
  EXPECT_EQ(exited(ExitReason::evicted), victim);
  EXPECT_GT(cluster.total(&Counters::datagrams_fenced), 0U);
  for (const NodeId node : others(victim)) {
    ASSERT_FALSE(cluster.machine(node).is_revoked(world_group(0)));
  }
}

TEST_P(Loss, ADeafNodeGoesAlone) {
  const Nodes victim = some(1);
  cluster.network().cut_one_way(others(victim), victim);
  EXPECT_TRUE(survivors_evict(victim, 5s));
  cluster.run_for(10s);
  expect_final_losses(victim);
}

TEST_P(Loss, AMuteNodeGoesAlone) {
  const Nodes victim = some(1);
  cluster.network().cut_one_way(victim, others(victim));
  EXPECT_TRUE(survivors_evict(victim, 5s));
  expect_final_losses(victim);
}

TEST_P(Loss, ALossyNodeThatCannotWinATieGoesAlone) {
  const Nodes victim = some(1);
  cluster.network().cut_off(victim, 0.8);
  EXPECT_TRUE(survivors_evict(victim, 60s));
  expect_final_losses(victim);
}

TEST_P(LossAmongThree, ANodeThatLosesFourPacketsInFiveGoesAlone) {
  const Nodes victim{cluster.random().pick(cluster.all_nodes())};
  cluster.network().cut_off(victim, 0.8);
  EXPECT_TRUE(survivors_evict(victim, 60s));
  expect_final_losses(victim);
}

TEST_P(LossAmongThree, SoDoesOneThatLosesThemOnlyOnTheWayIn) {
  const Nodes victim{cluster.random().pick(cluster.all_nodes())};
  cluster.network().cut_one_way(others(victim), victim, 0.8);
  EXPECT_TRUE(survivors_evict(victim, 60s));
  expect_final_losses(victim);
}

TEST_P(LossAmongThree, SoDoesOneThatLosesThemOnlyOnTheWayOut) {
  const Nodes victim{cluster.random().pick(cluster.all_nodes())};
  cluster.network().cut_one_way(victim, others(victim), 0.8);
  EXPECT_TRUE(survivors_evict(victim, 60s));
  expect_final_losses(victim);
}

TEST_P(LossAmongThree, NodeZeroIsNotSpecial) {
  cluster.machine(node_at(0)).power_off();
  EXPECT_TRUE(survivors_evict({node_at(0)}, 5s));
  expect_final_losses({node_at(0)});
}

TEST_P(LossAmongThree, TheFirstProposerIsNotSpecial) {
  const Nodes victim = ViewLog(size()).preferred_proposers(1);
  cluster.machine(victim[0]).crash();
  EXPECT_TRUE(survivors_evict(victim, 1s));
  expect_final_losses(victim);
}

TEST_P(LossAmongMany, ATenthGoesWithinFiveSecondsAndTwoViews) {
  const Nodes victims = some((size() + 9) / 10);
  for (const NodeId node : victims) cluster.machine(node).power_off();
  EXPECT_TRUE(survivors_evict(victims, 5s));
  EXPECT_LE(view_count(), 2U);
  expect_final_losses(victims);
}

TEST_P(LossAmongMany, ATenthCrashesAndGoesWithinOneSecond) {
  const Nodes victims = some((size() + 9) / 10);
  for (const NodeId node : victims) cluster.machine(node).crash();
  EXPECT_TRUE(survivors_evict(victims, 1s));
  expect_final_losses(victims);
}

TEST_P(LossAmongMany, AllPreferredProposersGoWithinFiveSeconds) {
  const Nodes victims = ViewLog(size()).preferred_proposers(5);
  for (const NodeId node : victims) cluster.machine(node).power_off();
  EXPECT_TRUE(survivors_evict(victims, 5s));
  expect_final_losses(victims);
}

TEST_P(LossAmongHundreds, ANodeGoesWithinFiveSecondsThoughAllItsWitnessesGoWithIt) {
  const Nodes victims = sim::with_witnesses(cluster, some(1));
  for (const NodeId node : victims) cluster.machine(node).power_off();
  EXPECT_TRUE(survivors_evict(victims, 5s));
  expect_final_losses(victims);
}

TEST_P(LossAmongHundreds, ANodeThatIsOnlyFrozenOutlivesAllItsWitnesses) {
  const NodeId frozen = some(1)[0];
  const std::span<const NodeId> witnesses = cluster.machine(frozen).node().neighbors();
  const Nodes victims(witnesses.begin(), witnesses.end());
  for (const NodeId node : victims) cluster.machine(node).power_off();
  sim::pause_for(cluster, {frozen}, 10s);
  expect_final_losses(victims);
}

TEST_P(LossAmongHundreds, SoDoesOneThatIsCutOffForThreeSecondsAroundTheirEviction) {
  const Nodes spared = some(1);
  const std::span<const NodeId> witnesses = cluster.machine(spared[0]).node().neighbors();
  const Nodes victims(witnesses.begin(), witnesses.end());
  for (const NodeId node : victims) cluster.machine(node).power_off();
  cluster.run_for(cluster.random().up_to(3s));
  sim::cut_off_for(cluster, spared, 3s);
  expect_final_losses(victims);
}

TEST_P(LossAmongMany, EachOfASeriesGoesWithinFiveSeconds) {
  const Nodes victims = some(4);
  for (std::size_t second = 0; second < victims.size() + 4; ++second) {
    if (second < victims.size()) cluster.machine(victims[second]).power_off();
    cluster.run_for(1s);
    if (second >= 4) {
      EXPECT_TRUE(cluster.checker().is_evicted(victims[second - 4]));
    }
  }
  expect_final_losses(victims);
}

TEST_P(LossAmongMany, AFrozenNodeGoesOnTimeThoughItsWitnessesChange) {
  const NodeId frozen = some(1)[0];
  const std::span<const NodeId> witnesses = cluster.machine(frozen).node().neighbors();
  Nodes victims(witnesses.begin(), witnesses.begin() + (witnesses.size() + 1) / 2);
  cluster.machine(frozen).pause();
  cluster.run_for(15s);
  for (const NodeId node : victims) cluster.machine(node).crash();
  victims.push_back(frozen);
  EXPECT_TRUE(survivors_evict(victims, 17s));
  expect_final_losses(victims);
}

TEST_P(LossAmongMany, ASilentNodeGoesWhileAnotherKeepsPausing) {
  const Nodes pair = some(2);
  cluster.machine(pair[0]).power_off();
  sim::pause_for(cluster, {pair[1]}, 3s);
  cluster.run_for(500ms);
  cluster.machine(pair[1]).pause();
  EXPECT_TRUE(sim::run_until_evicted(cluster, {pair[0]}, 1500ms));
  expect_final_losses({pair[0]});
}

// The proposer loses power after each possible number of datagrams: in the prepare phase, in the
// accept phase, and while it announces the commit.
TEST_P(LossAmongMany, AProposerMayDieAtAnyPoint) {
  const NodeId proposer = ViewLog(size()).preferred_proposers(1)[0];
  const NodeId leaver = node_at((index_of(proposer) + 1) % size());
  for (std::size_t sends = 1; sends < 3 * size() + 8; sends += size() <= 16 ? 1 : size() / 2 - 1) {
    sim::Cluster job({.nodes = size(), .seed = sim::test_seed()});
    job.run_for(1s);
    job.machine(proposer).power_off_after_sends(sends);
    job.machine(leaver).submit([](Node& node, Instant) { node.leave(); });
    job.run_for(2s);
    job.machine(proposer).power_off();
    job.settle();
    EXPECT_THAT(sim::evicted_nodes(job), testing::UnorderedElementsAre(proposer, leaver)) << sends;
  }
}

TEST(SparseOverlay, ARunOfDeadNeighborsIsFound) {
  sim::Cluster cluster({.nodes = 16, .seed = sim::test_seed(), .protocol = {.degree_limit = 2}});
  cluster.run_for(2s);
  const std::span<const NodeId> around = cluster.machine(node_at(5)).node().neighbors();
  const Nodes victims{around[0], node_at(5), around[1]};
  for (const NodeId node : victims) cluster.machine(node).power_off();
  cluster.settle();
  EXPECT_THAT(sim::evicted_nodes(cluster), UnorderedElementsAreArray(victims));
}

TEST(Settings, AFrozenNodeStaysIfTheStallTimeoutIsNever) {
  sim::Cluster cluster(
      {.nodes = 3, .seed = sim::test_seed(), .protocol = {.stall_timeout = std::nullopt}});
  sim::pause_for(cluster, {node_at(1), node_at(2)}, 10min);
  cluster.settle();
  EXPECT_EQ(cluster.live_nodes().size(), 3U);
}

TEST(Settings, ASilentNodeGoesWithinTwoSecondsOfAnyTolerance) {
  for (const Duration tolerance : {Duration(200ms), Duration(1s), Duration(20s)}) {
    sim::Cluster cluster(
        {.nodes = 16, .seed = sim::test_seed(), .protocol = {.pause_tolerance = tolerance}});
    cluster.run_for(2s);
    sim::cut_off_for(cluster, {node_at(3)}, tolerance);
    cluster.run_for(2s);
    cluster.machine(node_at(7)).power_off();
    EXPECT_TRUE(sim::run_until_evicted(cluster, {node_at(7)}, tolerance + 2s));
    EXPECT_THAT(sim::evicted_nodes(cluster), ElementsAre(node_at(7)));
  }
}

}  // namespace
}  // namespace tocsin::protocol
