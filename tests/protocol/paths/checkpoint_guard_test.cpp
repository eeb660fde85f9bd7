// Promise 15: no node that is still heard is evicted while that would lose a checkpoint, not even
// one that is committed after the nodes have reported what they hold.
#include "sim/scenarios/ring_workload.hpp"
#include "tests/protocol/membership/scenario.hpp"

namespace tocsin::protocol {
namespace {

class BadRack : public testing::Test {
 protected:
  static constexpr std::size_t size = 9;

  // One shard, with copies a third of the job apart.
  static checkpoints::Layout layout_of(std::uint64_t stamp, std::size_t owner) {
    return {
        .id = {.stamp = stamp, .version = {.stamp = stamp, .shard_count = 1}},
        .node_count = size,
        .owners = checkpoints::Directory(checkpoints::ShardsByNode{{node_at(owner), {{0, 0}}}})};
  }
  void commit(const checkpoints::Layout& layout) {
    for (const NodeId each : cluster.all_nodes())
      cluster.machine(each).submit([layout](Node& node, Instant) {
        node.set_inventory({layout, {}});
      });
  }
  void cut_off_rack() { cluster.network().cut_off(rack, 1, {sim::PacketFilter::Kind::tcp}); }
  [[nodiscard]] bool are_commits_frozen() const {
    return std::ranges::any_of(cluster.machines(), [](const sim::Machine& machine) {
      return machine.is_running() && machine.are_commits_frozen();
    });
  }

  sim::Cluster cluster{{.nodes = size, .seed = sim::test_seed()}};
  sim::RingWorkload workload{cluster};
  const Nodes rack{node_at(2), node_at(5), node_at(8)};
};

TEST_F(BadRack, StaysWhileItHoldsAllOfAVersionThatMayJustHaveBeenCommitted) {
  commit(layout_of(1, 0));
  for (const NodeId each : cluster.all_nodes()) cluster.machine(each).vote_for(layout_of(2, 2));
  cut_off_rack();
  cluster.run_for(90s);
  EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty());
}

TEST_F(BadRack, GoesOnlyWhileNothingCanBeCommitted) {
  commit(layout_of(1, 0));
  const Instant limit = cluster.now() + 90s;
  bool was_frozen = false;
  cut_off_rack();
  while (cluster.checker().views().empty() && cluster.now() < limit) {
    was_frozen = are_commits_frozen();
    cluster.run_for(1ms);
  }
  EXPECT_TRUE(was_frozen);
  EXPECT_EQ(sim::evicted_nodes(cluster), rack);
  cluster.run_for(1s);
  EXPECT_FALSE(are_commits_frozen());
}

TEST_F(BadRack, IsNotKeptForAVersionThatIsAlreadyLost) {
  checkpoints::Layout layout = layout_of(1, 0);
  layout.id.version.shard_count = 2;
  layout.owners = checkpoints::Directory(
      checkpoints::ShardsByNode{{node_at(0), {{0, 0}}}, {node_at(1), {{1, 1}}}});
  commit(layout);
  const Nodes dead{node_at(0), node_at(3), node_at(6)};
  for (const NodeId node : dead) cluster.machine(node).crash();
  ASSERT_TRUE(sim::run_until_evicted(cluster, dead, 5s));

  cluster.network().cut_off({node_at(1)}, 1, {sim::PacketFilter::Kind::tcp});
  EXPECT_TRUE(sim::run_until_evicted(cluster, {node_at(1)}, 30s));
}

}  // namespace
}  // namespace tocsin::protocol
