// Promise 15: no node that is still heard is evicted while that would lose a checkpoint, not even
// one that is committed after the nodes have reported what they hold. Promise 25: nor is a silent
// one, while the job would be left with none.
#include "sim/scenarios/racks.hpp"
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

TEST_F(BadRack, IsWaitedForWhenItFallsSilentWithAllCopies) {
  commit(layout_of(1, 2));
  sim::cut_off_for(cluster, rack, 60s);
  EXPECT_THAT(cluster.machine(node_at(0)).network_wait().value().holders,
              UnorderedElementsAreArray(rack));
  cluster.run_for(10s);
  EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty());
  EXPECT_FALSE(cluster.machine(node_at(0)).network_wait());
}

TEST_F(BadRack, IsWaitedForWhenItFreezes) {
  commit(layout_of(1, 2));
  sim::pause_for(cluster, rack, 60s);
  cluster.run_for(10s);
  EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty());
}

TEST_F(BadRack, IsNotWaitedForWhenItsAgentsAreDead) {
  commit(layout_of(1, 2));
  for (const NodeId node : rack) cluster.machine(node).crash();
  EXPECT_TRUE(sim::run_until_evicted(cluster, rack, 1s));
}

TEST_F(BadRack, LosesADeadNodeAtOnceAndKeepsTheSilentOnes) {
  commit(layout_of(1, 2));
  cluster.network().cut_off({rack[0], rack[1]});
  cluster.run_for(1s);
  cluster.machine(rack[2]).crash();
  cluster.run_for(1s);
  EXPECT_THAT(sim::evicted_nodes(cluster), ElementsAre(rack[2]));
  cluster.run_for(60s);
  EXPECT_THAT(sim::evicted_nodes(cluster), ElementsAre(rack[2]));
}

TEST_F(BadRack, LetsInAHostThatWasEvictedBeforeTheWaitButNoNewMachine) {
  commit(layout_of(1, 2));
  cluster.machine(rack[0]).crash();
  cluster.network().cut_off({rack[1], rack[2]});
  cluster.run_for(10s);
  std::vector<std::shared_ptr<const std::optional<NodeId>>> strangers(
      paxos::admissions_per_change_max);
  for (auto& seat : strangers) seat = cluster.join();
  cluster.run_for(5s);
  const auto restarted = cluster.join(1h, rack[0]);
  cluster.run_for(10s);
  EXPECT_EQ(*restarted, node_at(size));
  EXPECT_EQ(cluster.all_nodes().size(), size + 1);
  EXPECT_THAT(sim::evicted_nodes(cluster), ElementsAre(rack[0]));
}

TEST_F(BadRack, HoldsUpNoOtherEvictionOnceItIsDead) {
  commit(layout_of(1, 2));
  for (const NodeId node : rack) cluster.machine(node).crash();
  cluster.machine(node_at(1)).power_off();
  EXPECT_TRUE(sim::run_until_evicted(cluster, {node_at(1)}, 5s));
}

TEST_F(BadRack, IsNotWaitedForByAJobThatHasFinished) {
  sim::Cluster finished({.nodes = size, .seed = sim::test_seed()});
  for (const NodeId each : finished.all_nodes()) {
    finished.machine(each).submit([](Node& node, Instant now) {
      node.set_inventory({layout_of(1, 2)});
      node.set_workload(now, {.checkpoint_need = CheckpointNeed::none});
    });
  }
  finished.network().cut_off(rack);
  EXPECT_TRUE(sim::run_until_evicted(finished, rack, 5s));
}

// Each return begins the witnesses' timeouts again, but not the outage.
TEST_F(BadRack, IsGivenUpAtTheOutageTimeoutThoughAnotherNodeComesAndGoes) {
  commit(layout_of(1, 2));
  cluster.network().cut_off(rack);
  for (int count = 0; count < 20; ++count) {
    cluster.run_for(5s);
    sim::cut_off_for(cluster, {node_at(1)}, 8s);
  }
  EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty());
  EXPECT_TRUE(sim::run_until_evicted(cluster, rack, 50s));
}

// A share of what `tocsin-sim sweep racks` runs.
class Racks : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Racks, AreWaitedForJustWhenTheCheckpointNeedsThem) {
  for (std::uint64_t count = 0; count < 20; ++count)
    sim::run_racks(sim::test_seed() + 20 * GetParam() + count);
}

TEST_P(Racks, ThatWereTheMajorityAreGivenUpJustWhenEnoughHaveRestarted) {
  for (std::uint64_t count = 0; count < 5; ++count)
    sim::run_lost_majority(sim::test_seed() + 5 * GetParam() + count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Racks, testing::Range<std::uint64_t>(0, 6));

}  // namespace
}  // namespace tocsin::protocol
