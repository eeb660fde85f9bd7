#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/cluster.hpp"
#include "sim/held.hpp"

namespace tocsin {
namespace {

using protocol::Counters;

constexpr GroupKey world = world_group(0);

TEST(Revoke, ReachesEveryNodeAndNoOtherGroup) {
  sim::Cluster cluster({.nodes = 100, .ranks_per_node = 2, .seed = sim::test_seed()});
  const GroupKey revoked = cluster.create_group(cluster.all_ranks());
  const GroupKey spared = cluster.create_group(cluster.all_ranks());

  cluster.rank(77).revoke(revoked);
  ASSERT_TRUE(cluster.run_until(sim::revoked_everywhere(revoked), 10ms));
  cluster.settle();

  for (const sim::Machine& machine : cluster.machines()) {
    EXPECT_EQ(machine.events<protocol::Revoked>().size(), 1);
    EXPECT_FALSE(machine.is_revoked(spared));
    EXPECT_FALSE(machine.is_revoked(world));
  }
  EXPECT_EQ(cluster.total(&Counters::resends), 0);
}

}  // namespace
}  // namespace tocsin
