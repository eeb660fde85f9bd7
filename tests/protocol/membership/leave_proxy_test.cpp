// Promises 9 and 11: once a dead agent's supervisor has sent its leave notice, quorums are counted
// without that node.
#include "scenario.hpp"

namespace tocsin::protocol {
namespace {

TOCSIN_SCENARIO_SUITE(LeaveByProxy, 2);

TEST_P(LeaveByProxy, NodeZerosAgentMayBeKilled) {
  cluster.machine(node_at(0)).kill_agent();
  EXPECT_TRUE(survivors_evict({node_at(0)}, 500ms));
  EXPECT_THAT(causes(), ElementsAre(EvictionCause::refused));
  expect_final_losses({node_at(0)});
}

TEST_P(LeaveByProxy, MostAgentsMayBeKilledAtOnce) {
  const Nodes victims = others(some((size() + 3) / 4));
  for (const NodeId node : victims) cluster.machine(node).kill_agent();
  EXPECT_TRUE(survivors_evict(victims, 1s));
  expect_final_losses(victims);
}

TEST_P(LeaveByProxy, OneSurvivorIsEnough) {
  const Nodes victims = others(some(1));
  for (const NodeId node : victims) cluster.machine(node).kill_agent();
  expect_final_losses(victims);
}

TEST_P(LeaveByProxy, TheSupervisorOutlastsAHarmlessCut) {
  cluster.network().set_conditions({.loss = 0.1});
  cluster.machine(node_at(0)).kill_agent();
  sim::cut_off_for(cluster, {node_at(0)}, 3s);
  expect_final_losses({node_at(0)});
}

// Node 2 leaves, and node 0 of the other two commits that alone. So node 1 can learn of that view
// only from node 0's saved state.
TEST(TwoNodes, AViewThatOnlyTheDeadKnewIsKept) {
  sim::Cluster cluster({.nodes = 3, .seed = sim::test_seed()});
  cluster.run_for(1s);
  cluster.network().cut_off({node_at(1)});
  cluster.machine(node_at(2)).submit([](Node& node, Instant) { node.leave(); });
  cluster.run_for(1s);
  ASSERT_EQ(cluster.checker().views().size(), 1U);
  ASSERT_EQ(cluster.machine(node_at(1)).node().view(), 0U);
  cluster.machine(node_at(2)).power_off();
  cluster.machine(node_at(0)).kill_agent();
  cluster.settle();
  EXPECT_EQ(cluster.machine(node_at(1)).node().view(), 2U);
  EXPECT_THAT(cluster.live_nodes(), ElementsAre(node_at(1)));
}

TEST(TwoNodes, SavedStateDoesNotReviveANodeThatItsWriterEvicted) {
  sim::Cluster cluster({.nodes = 2, .seed = sim::test_seed(), .protocol = {.outage_timeout = 60s}});
  cluster.network().cut_off({node_at(0)});
  ASSERT_TRUE(sim::run_until_evicted(cluster, {node_at(1)}, 10s));
  cluster.machine(node_at(0)).kill_agent();
  cluster.settle();
  EXPECT_THAT(cluster.live_nodes(), IsEmpty());
  EXPECT_EQ(cluster.checker().views().size(), 1U);
}

// The second agent is killed after each possible number of datagrams in the ballot that evicts the
// first, both as proposer and as acceptor.
TEST(SmallJobs, ASecondAgentMayDieAtAnyPointOfTheFirstsEviction) {
  for (const std::size_t size : {3, 4}) {
    for (std::size_t pair = 0; pair < size * size; ++pair) {
      const Nodes victims{node_at(pair / size), node_at(pair % size)};
      for (std::size_t sends = 1; sends < 4 * size && victims[0] != victims[1]; ++sends) {
        sim::Cluster job({.nodes = size, .seed = sim::test_seed()});
        job.run_for(1100ms);
        sim::Machine& second = job.machine(victims[1]);
        second.after_sends(sends, [&] { second.kill_agent(); });
        job.machine(victims[0]).kill_agent();
        job.run_for(3s);
        job.settle();
        EXPECT_THAT(job.live_nodes(), UnorderedElementsAreArray(sim::all_but(job, victims)));
      }
    }
  }
}

}  // namespace
}  // namespace tocsin::protocol
