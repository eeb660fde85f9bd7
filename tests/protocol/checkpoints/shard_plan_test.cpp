#include "protocol/checkpoints/shard_plan.hpp"

#include <gmock/gmock.h>

#include <random>

#include "protocol/checkpoints/crowding.hpp"

namespace tocsin::checkpoints {
namespace {

using enum Place;
using enum PlannedShard::Kind;
using testing::Each;
using testing::ElementsAre;

constexpr std::uint64_t mebibyte = 1 << 20;

NextVersion version_of(std::vector<PlannedShard> in_mebibytes) {
  NextVersion next{std::move(in_mebibytes)};
  for (PlannedShard& shard : next.shards) next.others_bytes_max += shard.size *= mebibyte;
  return next;
}

NodeRoom room_of(std::uint64_t mebibytes, bool has_folder = true) {
  return {.memory = mebibytes * mebibyte,
          .last_resort = mebibytes * mebibyte,
          .node_count = 20,
          .has_folder = has_folder};
}

TEST(ShardPlan, TwoVersionsThatFitAreWrittenSideBySide) {
  const ShardPlan plan = plan_shards(version_of({{100}, {100}}), room_of(600));
  EXPECT_TRUE(plan.is_roomy);
  EXPECT_THAT(plan.places, Each(beside_old));
}

TEST(ShardPlan, AKeptSegmentCountsOnce) {
  EXPECT_TRUE(plan_shards(version_of({{50}, {250, kept_on_node}}), room_of(600)).is_roomy);
  EXPECT_TRUE(plan_shards(version_of({{50}, {250, new_still}}), room_of(600)).lends);
}

TEST(ShardPlan, WhatItAsksToHaveWrittenBehindSparesTheNextVersionItsLoan) {
  const NextVersion next = version_of({{300}, {100, kept_on_node}});
  NodeRoom room = room_of(600);
  room.old_column = 400 * mebibyte;
  room.old_parity = room.old_column / 9;
  const ShardPlan first = plan_shards(next, room);
  EXPECT_TRUE(first.lends);
  EXPECT_LT(first.to_write_behind, 300 * mebibyte);
  room.written_behind = first.to_write_behind / 2;
  EXPECT_TRUE(plan_shards(next, room).lends);
  room.written_behind = first.to_write_behind;
  const ShardPlan second = plan_shards(next, room);
  EXPECT_TRUE(second.gives_up_old && !second.lends && second.needed <= room.memory);
  EXPECT_THAT(second.places, Each(beside_old));
  EXPECT_EQ(second.to_write_behind, first.to_write_behind);
}

TEST(ShardPlan, ALoanComesBeforeTheFolderAndTheDisk) {
  NodeRoom room = room_of(600);
  room.disk = 10'000 * mebibyte;
  EXPECT_THAT(plan_shards(version_of({{200}, {200}}), room).places, Each(lent));
}

TEST(ShardPlan, TheRanksAreNotHeldToKeepATrifleOffTheirDisk) {
  NodeRoom room = room_of(20, false);
  EXPECT_TRUE(plan_shards(version_of({{10}}), room).lends);
  room.disk = 10'000 * mebibyte;
  EXPECT_THAT(plan_shards(version_of({{10}}), room).places, Each(beside_old));
}

TEST(ShardPlan, AFolderThatHasProvedFarQuickerComesBeforeALoan) {
  NodeRoom room = room_of(600);
  room.loan_rate = 10 * mebibyte;
  room.folder_rate = 20 * mebibyte;
  EXPECT_THAT(plan_shards(version_of({{400}}), room).places, Each(lent));
  room.folder_rate = 100 * mebibyte;
  EXPECT_THAT(plan_shards(version_of({{400}}), room).places, Each(folder));
  EXPECT_THAT(plan_shards(version_of({{200}}), room).places, Each(beside_old));
}

TEST(ShardPlan, RanksAreNotHeldForACopyThatIsMostlyOnDisk) {
  NodeRoom room = room_of(100);
  room.disk = 10'000 * mebibyte;
  EXPECT_THAT(plan_shards(version_of({{200}, {200}}), room).places, Each(beside_old));
}

TEST(ShardPlan, StillSegmentsOverflowFirstAndOnlyAsManyAsMust) {
  const ShardPlan plan = plan_shards(
      version_of({{210}, {60, kept_on_node}, {210}, {30, kept_on_node}, {20, new_still}}),
      room_of(600));
  EXPECT_THAT(plan.places, ElementsAre(lent, folder, lent, lent, lent));
}

TEST(ShardPlan, ImagesOverflowOnceAllStillSegmentsHave) {
  const ShardPlan plan =
      plan_shards(version_of({{200}, {10, new_still}, {200}, {100}, {40}}), room_of(600));
  EXPECT_THAT(plan.places, ElementsAre(lent, folder, lent, folder, lent));
}

TEST(ShardPlan, ASegmentInTheFolderStaysThereUntilThereIsRoomToSpare) {
  const NextVersion next = version_of({{408}, {30, kept_on_node}, {40, kept_in_folder}});
  EXPECT_THAT(plan_shards(next, room_of(600)).places, ElementsAre(lent, lent, folder));
  EXPECT_THAT(plan_shards(next, room_of(700)).places, Each(lent));
}

TEST(ShardPlan, AnOldVersionThatIsLargerIsCountedAsItIs) {
  NodeRoom room = room_of(600, false);
  room.old_column = 480 * mebibyte;
  room.old_parity = 54 * mebibyte;
  const ShardPlan plan = plan_shards(version_of({{100}}), room);
  EXPECT_TRUE(plan.fits && plan.lends);
}

TEST(ShardPlan, ANodeWithRoomKeepsToTheColumnOfOneWithout) {
  NextVersion next = version_of({{100}, {100}, {100}});
  next.column_max = plan_shards(next, room_of(300)).column_max;
  EXPECT_EQ(plan_shards(next, room_of(10'000)).column, 200 * mebibyte);
}

TEST(ShardPlan, AHostThatCannotLendKeepsTwoVersionsOfWhatFits) {
  NodeRoom room = room_of(600);
  room.can_lend = false;
  EXPECT_THAT(plan_shards(version_of({{200}, {200}}), room).places,
              ElementsAre(folder, beside_old));
}

TEST(ShardPlan, WithNoFolderTheMarginIsUsedBeforeAVersionIsRefused) {
  NodeRoom room = room_of(600, false);
  EXPECT_FALSE(plan_shards(version_of({{500}}), room).fits);
  room.last_resort = 640 * mebibyte;
  EXPECT_TRUE(plan_shards(version_of({{500}}), room).fits);
}

TEST(ShardPlan, EveryNodeHasRoomForTheParityOfEveryOthersColumn) {
  std::mt19937_64 random(1);
  for (int job = 0; job < 2000; ++job) {
    const std::size_t node_count = 1 + random() % 45;
    const std::uint64_t scale = 1 + random() % 100;
    std::array<NextVersion, 3> versions;
    std::array<NodeRoom, 3> rooms;
    std::uint64_t column_max = UINT64_MAX;
    std::uint64_t fullest = 0;
    for (std::size_t node = 0; node < rooms.size(); ++node) {
      std::vector<PlannedShard> shards(random() % 9);
      for (PlannedShard& shard : shards)
        shard = {1 + random() % scale, static_cast<PlannedShard::Kind>(random() % 4)};
      versions[node] = version_of(shards);
      rooms[node] = room_of(random() % (12 * scale));
      rooms[node].node_count = node_count;
      rooms[node].can_lend = random() % 4 != 0;
      column_max = std::min(column_max, plan_shards(versions[node], rooms[node]).column_max);
      fullest = std::max(fullest, versions[node].others_bytes_max);
    }
    std::array<ShardPlan, 3> plans;
    for (std::size_t node = 0; node < rooms.size(); ++node) {
      versions[node].column_max = column_max;
      versions[node].others_bytes_max = fullest;
      plans[node] = plan_shards(versions[node], rooms[node]);
    }
    const std::uint64_t longest = std::ranges::max(plans, {}, &ShardPlan::column).column;
    for (std::size_t node = 0; node < rooms.size(); ++node) {
      const ShardPlan& plan = plans[node];
      ASSERT_LE(room_for_one_copy({plan.column, 0, longest}, node_count, {}), rooms[node].memory);
      ASSERT_TRUE(plan.column == 0 || plan.lends || plan.needed <= rooms[node].memory ||
                  std::ranges::count(versions[node].shards, kept_on_node, &PlannedShard::kind) > 0);
      ASSERT_TRUE(rooms[node].can_lend || !plan.lends);
    }
  }
}

}  // namespace
}  // namespace tocsin::checkpoints
