#include <gtest/gtest.h>

#include "sim/cluster.hpp"
#include "sim/faults.hpp"

namespace tocsin {
namespace {

sim::Options on_cold_paths() {
  return {.nodes = 128, .seed = sim::test_seed(), .tunnels = {.cold_delay = 2s}};
}

TEST(ColdPaths, DelayNeitherAnEvictionNorTheNext) {
  sim::Cluster cluster(on_cold_paths());
  cluster.run_for(65s);
  for (const NodeId victim : sim::draw_victims(cluster, 2)) {
    cluster.machine(victim).power_off();
    EXPECT_TRUE(sim::run_until_evicted(cluster, {victim}, 5s));
  }
}

TEST(ColdPaths, DoNotDelayAnAgreementOfTheWholeJob) {
  sim::Cluster cluster(on_cold_paths());
  cluster.run_for(65s);
  std::size_t waiting = cluster.ranks().size();
  for (sim::Rank& rank : cluster.ranks()) {
    rank.agree({.group = world_group(0)}, cluster.all_ranks(), {},
               [&](const Decision&) { --waiting; });
  }
  cluster.run_for(100ms);
  EXPECT_EQ(waiting, 0);
}

}  // namespace
}  // namespace tocsin
