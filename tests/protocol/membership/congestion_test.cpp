// Promises 6 and 9 on a slow network: the agents' own traffic must not make a fault last.
#include <tuple>

#include "scenario.hpp"

namespace tocsin::protocol {
namespace {

// The number of nodes, the packets that a port carries each second, and the length of its queue.
using Shape = std::tuple<std::size_t, int, int>;

class SlowPorts : public testing::TestWithParam<Shape> {
 protected:
  SlowPorts() {
    cluster.network().limit_ports(std::get<1>(GetParam()), std::get<2>(GetParam()));
    cluster.run_for(5s + cluster.random().up_to(5s));
  }

  [[nodiscard]] Nodes half() { return sim::draw_victims(cluster, cluster.options().nodes / 2); }

  void expect_recovery() {
    cluster.run_for(30s);
    for (int second = 0; second < 60; ++second) {
      cluster.run_for(1s);
      for (const sim::Machine& machine : cluster.machines()) {
        ASSERT_TRUE(machine.is_running());
        ASSERT_GT(machine.lease_until(), cluster.now());
        ASSERT_LT(cluster.network().queue_delay(machine.id()), 1s);
      }
    }
    EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty());
  }

  sim::Cluster cluster{{.nodes = std::get<0>(GetParam()),
                        .seed = sim::test_seed(),
                        .protocol = {.outage_timeout = 60s}}};
};
INSTANTIATE_TEST_SUITE_P(Shapes, SlowPorts,
                         testing::Values(Shape{4, 100, 1000}, Shape{8, 200, 1000},
                                         Shape{12, 120, 1000}, Shape{12, 120, 100},

                                         Shape{32, 200, 1000}, Shape{16, 500, 64}));

TEST_P(SlowPorts, DrainAfterHalfHaveBeenPaused) {
  const Nodes paused = half();
  for (int round = 0; round < 3; ++round) {
    sim::pause_for(cluster, paused, 3s);
    cluster.run_for(1s);
  }
  expect_recovery();
}

TEST_P(SlowPorts, DrainAfterHalfHaveBeenCutOff) {
  const Nodes cut_off = half();
  for (int round = 0; round < 3; ++round) {
    sim::cut_off_for(cluster, cut_off, 3s);
    cluster.run_for(1s);
  }
  expect_recovery();
}

TEST_P(SlowPorts, DrainAfterAnOutage) {
  sim::black_out_for(cluster, 10s);
  expect_recovery();
}

TEST_P(SlowPorts, StillEvictASilentNodeAndNoOther) {
  const Nodes victim = sim::draw_victims(cluster, 1);
  cluster.machine(victim[0]).power_off();
  EXPECT_TRUE(sim::run_until_evicted(cluster, victim, 15s));
  cluster.run_for(60s);
  EXPECT_EQ(sim::evicted_nodes(cluster), victim);
}

// The round trip to one node grows to 6 s, as a gather fills its queue, and stays there.
TEST(DeepQueue, HeartbeatsThatWaitInItAreNotSilence) {
  for (const std::size_t nodes : {2, 4, 16}) {
    sim::Cluster cluster({.nodes = nodes, .seed = sim::test_seed()});
    for (int step = 0; step < 24; ++step) {
      cluster.run_for(250ms);
      cluster.network().slow_down({node_at(1)}, 125ms);
    }
    cluster.run_for(60s);
    EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty()) << nodes;
  }
}

}  // namespace
}  // namespace tocsin::protocol
