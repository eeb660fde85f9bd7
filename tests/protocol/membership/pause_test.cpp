// Promise 6: a pause is not a death.
#include "scenario.hpp"

namespace tocsin::protocol {
namespace {

class Interruption : public Scenario {
 protected:
  template <typename Interrupt>
  void expect_harmless(Interrupt interrupt) {
    for (int round = 0; round < 3; ++round) {
      interrupt(3s);
      cluster.run_for(1s);
    }
    expect_final_losses({});
  }
  void expect_harmless_pauses(const Nodes& nodes) {
    expect_harmless([&](Duration length) { sim::pause_for(cluster, nodes, length); });
  }
  void expect_harmless_cuts(const Nodes& nodes) {
    expect_harmless([&](Duration length) { sim::cut_off_for(cluster, nodes, length); });
  }
};
INSTANTIATE_TEST_SUITE_P(Nodes, Interruption, job_sizes(), testing::PrintToStringParamName());

TEST_P(Interruption, OneNodePausedIsSuspectedAndNothingMore) {
  expect_harmless_pauses(some(1));
  EXPECT_TRUE(anyone_suspected());
  for (const sim::Machine& machine : cluster.machines()) {
    EXPECT_THAT(machine.node().suspects(), IsEmpty());
  }
}

TEST_P(Interruption, HalfPaused) { expect_harmless_pauses(some(size() / 2)); }
TEST_P(Interruption, AllPaused) { expect_harmless_pauses(cluster.all_nodes()); }
TEST_P(Interruption, OneNodeCutOff) { expect_harmless_cuts(some(1)); }
TEST_P(Interruption, HalfCutOff) { expect_harmless_cuts(some(size() / 2)); }

TEST_P(Interruption, HalfDeafOnASlowAndLossyNetwork) {
  cluster.network().set_conditions({.jitter = 200ms, .loss = 0.1});
  const Nodes deaf = some(size() / 2);
  expect_harmless([&](Duration length) {
    const sim::SimulatedNetwork::CutId cut = cluster.network().cut_one_way(others(deaf), deaf);
    cluster.run_for(length);
    cluster.network().heal(cut);
  });
}

TEST_P(Interruption, AllCutOff) {
  expect_harmless([&](Duration length) { sim::black_out_for(cluster, length); });
}

TEST_P(Interruption, TwoHalvesThatAreNeverAwakeTogether) {
  const Nodes half = some(size() / 2);
  for (int round = 0; round < 3; ++round) {
    sim::pause_for(cluster, half, 3s);
    sim::pause_for(cluster, others(half), 3s);
  }
  expect_final_losses({});
}

TEST_P(Interruption, CutsOnASlowAndLossyNetwork) {
  cluster.network().set_conditions({.jitter = 200ms, .loss = 0.1});
  expect_harmless_cuts(some(size() / 2));
}

TEST_P(Interruption, CutsWithTwoHundredMillisecondsOfDelayEachWay) {
  cluster.network().set_conditions({.delay = 200ms});
  expect_harmless_cuts(some(size() / 2));
}

// The witnesses know of this delay, and so begin their timeouts earlier.
TEST_P(Interruption, CutsOnANetworkThatHasAlwaysBeenSlowAndLossy) {
  if (size() > 16) GTEST_SKIP();
  for (const std::size_t count : {std::size_t{1}, size() / 2}) {
    sim::Cluster slow(
        {.nodes = size(), .seed = sim::test_seed(), .network = {.delay = 200ms, .loss = 0.1}});
    slow.run_for(3s + slow.random().up_to(1s));
    const Nodes victims = sim::draw_victims(slow, count);
    for (int round = 0; round < 3; ++round) {
      sim::cut_off_for(slow, victims, 3s);
      slow.run_for(1s);
    }
    slow.run_for(5s);
    EXPECT_THAT(sim::evicted_nodes(slow), IsEmpty());
  }
}

TEST_P(Interruption, LossAndJitterAlone) {
  cluster.network().set_conditions({.jitter = 200ms, .loss = 0.1});
  cluster.run_for(size() <= 16 ? 1h : 30s);
  expect_final_losses({});
}

TEST_P(Interruption, AWakingNodeSuspectsNobody) {
  sim::pause_for(cluster, {node_at(0)}, 20s);
  expect_final_losses({});
}

TEST_P(Interruption, NodesThatAreCutOffTogetherLoseTheirLeasesBeforeTheyAreEvicted) {
  if (size() < 4) GTEST_SKIP();
  Nodes cut_off = some(size() <= 16 ? std::max<std::size_t>(size() / 4, 2) : size() / 16);
  if (size() == 4) cut_off = {node_at(2), node_at(3)};
  cluster.network().cut_off(cut_off);
  cluster.observe([&](NodeId, const Event& event) {
    if (!std::holds_alternative<ViewChanged>(event)) return;
    for (const Eviction& eviction : std::get<ViewChanged>(event).evictions) {
      ASSERT_LT(cluster.machine(eviction.node).lease_until(), cluster.now());
    }
  });
  EXPECT_TRUE(survivors_evict(cut_off, 10s));
}

TEST_P(Interruption, AnIdleNodeSendsLittleAndKeepsItsLease) {
  std::vector<std::size_t> to_neighbors(size());
  std::size_t to_others = 0;
  cluster.network().intercept([&](NodeId from, const Datagram& sent) {
    const bool is_neighbor =
        std::ranges::count(cluster.machine(from).node().neighbors(), sent.to) != 0;
    ++(is_neighbor ? to_neighbors[index_of(from)] : to_others);
    return false;
  });
  for (int step = 0; step < 100; ++step) {
    cluster.run_for(100ms);
    for (const sim::Machine& each : cluster.machines())
      ASSERT_GT(each.lease_until(), cluster.now());
  }
  for (const sim::Machine& each : cluster.machines()) {
    const std::size_t degree = each.node().neighbors().size();
    EXPECT_LE(to_neighbors[index_of(each.id())], 10 * std::max<std::size_t>(degree, 12));
  }
  // One round of keepalives: both ways to four preferred proposers, and along the agreement tree.
  EXPECT_LE(to_others, size() * 2 * (4 + 1));
  EXPECT_FALSE(anyone_suspected());
}

}  // namespace
}  // namespace tocsin::protocol
