// Promise 9: there is only ever one job. The simulator itself checks that views never differ.
#include "scenario.hpp"

namespace tocsin::protocol {
namespace {

TOCSIN_SCENARIO_SUITE(Majority, 2);
TOCSIN_SCENARIO_SUITE(MajorityOfThree, 3);

void leave(Node& node, Instant) { node.leave(); }

// Three sides, of which none is a majority.
std::vector<sim::SimulatedNetwork::CutId> split_three_ways(sim::Cluster& cluster) {
  std::vector<Nodes> sides(3);
  for (const NodeId node : cluster.all_nodes()) {
    sides[node == node_at(0) ? 0 : (index_of(node) + 1) % 3].push_back(node);
  }
  if (cluster.options().nodes <= 4) sides = {{node_at(0)}, {node_at(1)}};
  return {cluster.network().cut_off(sides[0]), cluster.network().cut_off(sides[1])};
}

TEST_P(MajorityOfThree, TheLargerSideGoesOnEvenWithoutNodeZero) {
  Nodes minority = cluster.all_nodes();
  minority.resize(size() * 2 / 5);
  cluster.network().cut_off(minority);
  EXPECT_TRUE(survivors_evict(minority, 5s));
  cluster.run_for(5s);
  for (const NodeId node : minority) {
    ASSERT_EQ(cluster.machine(node).node().view(), 0U);
    ASSERT_LT(cluster.machine(node).lease_until(), cluster.now());
  }
  expect_final_losses(minority);
  EXPECT_EQ(exited(ExitReason::evicted), minority);
}

TEST_P(Majority, ATieGoesToTheLowestAndTheOtherHalfExitsAfterAMinute) {
  const Nodes losers = some(size() / 2);
  cluster.network().cut_off(losers);
  cluster.run_for(60s);
  EXPECT_THAT(evicted(), UnorderedElementsAreArray(losers));
  EXPECT_THAT(exited(ExitReason::no_majority), IsEmpty());
  cluster.run_for(10s);
  EXPECT_THAT(exited(ExitReason::no_majority), UnorderedElementsAreArray(losers));
  expect_final_losses(losers);
}

TEST_P(MajorityOfThree, ThreeSidesEvictNobodyAndExitAfterAMinute) {
  split_three_ways(cluster);
  cluster.run_for(70s);
  EXPECT_THAT(evicted(), IsEmpty());
  EXPECT_EQ(exited(ExitReason::no_majority), cluster.all_nodes());
}

TEST_P(MajorityOfThree, ThreeSidesThatHealOneByOneGoOnWithEveryone) {
  const std::vector<sim::SimulatedNetwork::CutId> cuts = split_three_ways(cluster);
  cluster.run_for(20s);
  cluster.network().heal(cuts[0]);
  cluster.run_for(2s);
  expect_final_losses({});
}

TEST_P(MajorityOfThree, AnOutageOfTwentySecondsEvictsNobody) {
  sim::black_out_for(cluster, 20s);
  expect_final_losses({});
}

TEST_P(MajorityOfThree, NorDoesOneThatEndsNodeByNode) {
  const Nodes nodes = cluster.all_nodes();
  std::vector<sim::SimulatedNetwork::CutId> cuts;
  const std::size_t batch = (size() + 15) / 16;
  for (std::size_t first = 0; first < size(); first += batch) {
    cuts.push_back(cluster.network().cut_off(
        {nodes.begin() + first, nodes.begin() + std::min(first + batch, size())}));
  }
  // Nodes of one batch must not reach each other either, at first.
  sim::black_out_for(cluster, 20s);
  for (const sim::SimulatedNetwork::CutId cut : cuts) {
    cluster.network().heal(cut);
    cluster.run_for(Duration(2500ms) / static_cast<int>(cuts.size()));
  }
  expect_final_losses({});
}

TEST_P(MajorityOfThree, ANodeThatDiedDuringAnOutageGoesAfterIt) {
  const Nodes victim = some(1);
  cluster.machine(victim[0]).power_off();
  sim::black_out_for(cluster, 20s);
  EXPECT_TRUE(survivors_evict(victim, 5s));
  expect_final_losses(victim);
}

TEST_P(Majority, NodeZeroMayLeave) {
  cluster.machine(node_at(0)).submit(leave);
  EXPECT_TRUE(survivors_evict({node_at(0)}, 500ms));
  EXPECT_THAT(causes(), ElementsAre(EvictionCause::left));
  expect_final_losses({node_at(0)});
}

TEST_P(Majority, MostNodesMayLeaveAtOnceWithoutWaitingForAnAnswer) {
  const Nodes leavers = others(some((size() + 3) / 4));
  for (const NodeId node : leavers) cluster.machine(node).submit(leave);
  cluster.run_for(5ms);
  for (const NodeId node : leavers) cluster.machine(node).power_off();
  expect_final_losses(leavers);
}

// It has three more nodes than the size under test, since each view takes one away.
TEST_P(MajorityOfThree, ANodeThatMissedViewsCatchesUp) {
  sim::Cluster larger({.nodes = size() + 3, .seed = sim::test_seed()});
  larger.run_for(2s);
  const NodeId laggard = some(1)[0];
  const sim::SimulatedNetwork::CutId cut = larger.network().cut_off({laggard});
  const Nodes leavers{node_at(size()), node_at(size() + 1), node_at(size() + 2)};
  for (const NodeId node : leavers) {
    larger.machine(node).submit(leave);
    larger.run_for(800ms);
  }
  ASSERT_EQ(larger.checker().views().size(), 3U);
  larger.network().heal(cut);
  larger.run_for(500ms);
  EXPECT_EQ(larger.machine(laggard).node().view(), 3U);
  larger.settle();
  larger.run_for(6s);
  EXPECT_THAT(sim::evicted_nodes(larger), UnorderedElementsAreArray(leavers));
  EXPECT_EQ(larger.live_nodes().size(), size());
}

TEST(Settings, NodesWaitFiveMinutesForAMajorityByDefault) {
  sim::Cluster cluster({.nodes = 4, .seed = sim::test_seed()});
  cluster.run_for(2s);
  sim::black_out_for(cluster, 295s);
  cluster.settle();
  EXPECT_EQ(cluster.live_nodes().size(), 4U);

  sim::black_out_for(cluster, 310s);
  EXPECT_THAT(cluster.live_nodes(), IsEmpty());
  EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty());
}

// The cost of the tie rule: node 1 cannot tell this crash from a firewall behind which node 0
// continues alone.
TEST(TwoNodes, TheHigherCannotOutliveACrashOfTheLower) {
  sim::Cluster cluster({.nodes = 2, .seed = sim::test_seed(), .protocol = {.outage_timeout = 60s}});
  cluster.machine(node_at(0)).crash();
  cluster.run_for(65s);
  EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty());
  EXPECT_THAT(cluster.live_nodes(), IsEmpty());
}

}  // namespace
}  // namespace tocsin::protocol
