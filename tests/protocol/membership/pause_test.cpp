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

TEST_P(Interruption, LossAndJitterAlone) {
  cluster.network().set_conditions({.jitter = 200ms, .loss = 0.1});
  cluster.run_for(size() <= 16 ? 1h : 30s);
  expect_final_losses({});
}

TEST_P(Interruption, AWakingNodeAccusesNobody) {
  sim::pause_for(cluster, {node_at(0)}, 20s);
  expect_final_losses({});
}

TEST_P(Interruption, AnIdleNodeSendsLittleAndKeepsItsLease) {
  const std::uint64_t before = cluster.total(&Counters::datagrams_sent);
  for (int step = 0; step < 100; ++step) {
    cluster.run_for(100ms);
    for (const sim::Machine& each : cluster.machines())
      ASSERT_GT(each.lease_until(), cluster.now());
  }
  const std::uint64_t per_second =
      (cluster.total(&Counters::datagrams_sent) - before) / size() / 10;
  const std::size_t degree = cluster.machine(node_at(0)).node().neighbors().size();
  EXPECT_LE(per_second, std::max<std::size_t>(degree, 12));
  EXPECT_FALSE(anyone_suspected());
}

}  // namespace
}  // namespace tocsin::protocol
