#include "protocol/checkpoints/commit.hpp"

#include <gtest/gtest.h>

#include <array>

namespace tocsin::checkpoints {
namespace {

using enum FlushStage;

// Node 0 is the root, and the test reports for the others. Each of the first two owns a shard.
template <std::size_t node_count>
class CommitProtocolOf : public testing::Test {
 protected:
  static constexpr Version version{.stamp = 1000, .label = 1, .shard_count = 2};
  using Nodes = std::array<Progress, node_count>;

  void commit() {
    for (int round = 0; round < 3; ++round) step(0s, {});
    ASSERT_EQ(watermarks().committed.version(), version);
  }
  void begin_flush() {
    commit_.merge({.folder = "checkpoints"});
    commit();
    ASSERT_TRUE(watermarks().flushing.flush);
  }
  // It fills in that each node holds its shard, and has done its part of the encoding.
  void step(Duration time, Nodes nodes) {
    for (std::uint32_t index = 0; index < node_count; ++index) {
      Progress& node = nodes[index];
      if (index < 2) node.held.push_back({version, node_at(index), {{index, index}}});
      node.encoded = watermarks().encoding.id;
      node.committed = watermarks().committed.id;
      if (!node.flush.written.empty()) node.flush.written = {node_at(index)};
      if (index > 0) commit_.on_report(node_at(index), {view_.number(), {}, node});
    }
    (void)commit_.step(Instant{} + time, 2000, nodes[0]);
  }
  [[nodiscard]] const Watermarks& watermarks() const { return commit_.watermarks(); }

  [[nodiscard]] Progress at(FlushStage stage) const {
    return {.flush = {watermarks().flushing.flush, stage, std::vector<NodeId>(stage != begun)}};
  }
  [[nodiscard]] Progress slow(std::size_t node, bool is_stalled = false) const {
    Progress progress = at(begun);
    progress.flush.exempt({node_at(node), is_stalled});
    return progress;
  }
  [[nodiscard]] Progress failing(std::size_t node, const std::string& reason) const {
    Progress progress = at(begun);
    progress.flush.fail(node_at(node), reason);
    return progress;
  }

  View view_{node_count};
  CommitProtocol commit_{NodeId{0}, view_};
};
using CommitProtocolOfThree = CommitProtocolOf<3>;
using CommitProtocolOfFour = CommitProtocolOf<4>;

// This happens after an eviction, if too few of the remaining nodes have room for parity.
TEST_F(CommitProtocolOfFour, NobodyWaitsForTheFlushOfAVersionWhoseRedundancyCannotBeMadeAgain) {
  commit();
  view_.evict(NodeId{3});
  commit_.merge({.folder = "checkpoints", .flush_requested = version});
  const Progress full{.held = {{.version = version, .node = NodeId{2}, .refusal = "no memory"}}};
  step(1s, {Progress{}, Progress{}, full});
  EXPECT_EQ(watermarks().state_of(version, StorageLevel::disk), VersionState::failed);
  EXPECT_EQ(watermarks().flush_failure.reason, "no memory");
  EXPECT_EQ(watermarks().state_of(version, StorageLevel::memory), VersionState::confirmed);
}

TEST_F(CommitProtocolOfFour, NobodyWaitsForTheFlushOfAVersionWithAShardThatCannotBeRebuilt) {
  commit();
  view_.evict(NodeId{1});
  commit_.merge({.folder = "checkpoints", .flush_requested = version});
  step(1s, {});
  EXPECT_EQ(watermarks().state_of(version, StorageLevel::disk), VersionState::open);
  step(2s, {Progress{.failed_adoption = watermarks().adoption.id}});
  EXPECT_EQ(watermarks().state_of(version, StorageLevel::disk), VersionState::failed);
}

TEST_F(CommitProtocolOfFour, ANodeWithRoomForOneCopyGetsOnlyTheImagesOfTheRanksThatItWillRun) {
  commit_.merge({.is_short_of_memory = true});
  commit_.on_ranks_placed({{{0, 0}, NodeId{0}}, {{1, 1}, NodeId{1}}});
  commit();
  view_.evict(NodeId{1});
  step(1s, {});
  EXPECT_FALSE(watermarks().adoption.heirs.node_of(1));
  commit_.on_ranks_placed({{{0, 0}, NodeId{0}}, {{1, 1}, NodeId{3}}});
  step(2s, {});
  EXPECT_EQ(watermarks().adoption.heirs.node_of(1), NodeId{3});
}

// A root steps again at once for as long as its watermarks change.
TEST_F(CommitProtocolOfFour, ARootAdoptsNothingBeneathADecisionOfALaterView) {
  commit();
  view_.evict(NodeId{1});
  commit_.merge({.loading = {.id = {.view = view_.number() + 1, .stamp = 1}}});
  step(1s, {});
  EXPECT_FALSE(watermarks().adoption.id);
}

// This happens if a node is lost after shards were rebuilt, but before they have new parity.
TEST_F(CommitProtocolOfThree, ASearchFindsAVersionThatIsWholeInMemoryAndOnNoDisk) {
  commit();
  commit_.merge({.search = {1}});
  const auto listed = [](std::size_t node) {
    return Progress{.disks = {{.node = node_at(node), .listed = 1}}};
  };
  step(1s, {listed(0), listed(1), listed(2)});
  EXPECT_FALSE(watermarks().is_searching());
  EXPECT_EQ(watermarks().search_result.version, version);
  EXPECT_FALSE(watermarks().search_result.lost);
}

// A node that pauses during a search goes on reporting what it read of the flush before.
TEST(Progress, ALayoutFromAnEarlierOrderDoesNotHideThatOfTheCurrentOne) {
  const Layout older{.id = {.stamp = 10}};
  const Layout newer{.id = {.stamp = 20}};
  Progress job{.loaded_layout = {{.stamp = 101}, older}};
  job.add({.loaded_layout = {{.stamp = 100}, newer}});
  EXPECT_EQ(job.loaded_layout.layout, older);
}

// Node 3's part arrives after the count. Nodes 0 and 3 must not go on if 1 and 2 could resume.
TEST_F(CommitProtocolOfFour, ALatePartIsInNoMajority) {
  begin_flush();
  for (const Duration time : {1s, 10s})
    step(time, {at(written), at(written), at(written), slow(3)});
  const PartCount parts = watermarks().parts_written;
  ASSERT_EQ(parts.count, 3U);
  const auto found = [&](ShardRanges seats) {
    return FoundFlush{
        .seats = std::move(seats), .parts_written = parts.count, .uncounted = parts.uncounted};
  };
  EXPECT_TRUE(found({{1, 2}}).suffices_to_resume());
  EXPECT_TRUE(found({{1, 2}}).suffices_to_supersede());
  EXPECT_FALSE(found({{0, 0}, {3, 3}}).suffices_to_resume());
  EXPECT_FALSE(found({{0, 0}, {3, 3}}).suffices_to_supersede());
}

TEST_F(CommitProtocolOfThree, TheCauseOfAFailedFlushOutlastsItsConsequences) {
  begin_flush();
  const Progress cause = failing(1, "node 1: no space");
  step(1s, {at(begun), cause, failing(2, "node 2: no space")});
  step(2s, {failing(0, "node 0: no folder"), cause, failing(2, "node 2: no folder")});
  EXPECT_EQ(watermarks().flush_failure.reason, cause.flush.failure);
}

TEST_F(CommitProtocolOfThree, AFlushGoesRoundOneDiskThatFails) {
  begin_flush();
  const Progress full = failing(1, "node 1: no space");
  step(1s, {at(written), full, at(begun)});
  EXPECT_FALSE(watermarks().written);
  step(2s, {at(written), full, at(written)});
  step(3s, {at(recorded), full, at(recorded)});
  EXPECT_EQ(watermarks().state_of(version, StorageLevel::disk), VersionState::confirmed);
  EXPECT_TRUE(watermarks().degraded.reason.starts_with("node 1: no space"));
}

TEST_F(CommitProtocolOfThree, ASlowDiskIsLeftOutOnlyWhenItIsFarBehindTheOthers) {
  begin_flush();
  step(10s, {slow(0), slow(1), slow(2)});
  step(60s, {at(written), slow(1), slow(2)});
  step(179s, {at(written), at(written), slow(2)});
  EXPECT_FALSE(watermarks().written);

  step(180s, {at(written), at(written), slow(2)});
  EXPECT_TRUE(watermarks().written);
  step(181s, {at(recorded), at(written), slow(2)});
  EXPECT_FALSE(watermarks().on_disk);
  step(182s, {at(recorded), at(recorded), slow(2)});
  EXPECT_EQ(watermarks().state_of(version, StorageLevel::disk), VersionState::confirmed);
  EXPECT_EQ(watermarks().degraded.flush, watermarks().on_disk);
}

// Shard 0 is on nodes 0, 1 and 2.
TEST_F(CommitProtocolOfFour, AShardThatIsOnNoDiskIsWaitedForWhileAnyMakesProgress) {
  begin_flush();
  for (const Duration time : {10s, 3600s}) {
    step(time, {slow(0, true), slow(1), slow(2, true), at(written)});
  }
  for (const Duration time : {4000s, 4299s}) {
    step(time, {slow(0, true), slow(1, true), slow(2, true), at(written)});
  }
  EXPECT_EQ(watermarks().state_of(version, StorageLevel::disk), VersionState::open);

  step(4300s, {slow(0, true), slow(1, true), slow(2, true), at(written)});
  EXPECT_EQ(watermarks().state_of(version, StorageLevel::disk), VersionState::failed);
  EXPECT_FALSE(watermarks().written);
}

TEST_F(CommitProtocolOfThree, AVersionThatARollbackAbandonedIsNotCommitted) {
  const auto knows = [](Stamp rollback) { return Progress{.rollback = rollback}; };
  step(0s, {});
  commit_.merge({.rollback = {.next = 1500}});
  step(0s, {knows(0), knows(1500), knows(0)});
  EXPECT_EQ(watermarks().rollback_settled, 0);
  step(1s, {knows(0), knows(1500), knows(1500)});
  EXPECT_EQ(watermarks().rollback_settled, 1500);
  EXPECT_EQ(watermarks().state_of(version, StorageLevel::memory), VersionState::superseded);
  EXPECT_FALSE(watermarks().committed.id);

  // A later rollback keeps it, but node 2 does not know that yet, and may still drop it.
  commit_.merge({.rollback = {1600, version}});
  step(2s, {knows(0), knows(1600), knows(1500)});
  EXPECT_FALSE(watermarks().committed.id);
  step(3s, {knows(0), knows(1600), knows(1600)});
  EXPECT_EQ(watermarks().committed.version(), version);
}

}  // namespace
}  // namespace tocsin::checkpoints
