#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "base/context_id_ranges.hpp"
#include "protocol/context_ids/allocator.hpp"
#include "protocol/context_ids/tracker.hpp"

namespace tocsin::protocol {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr NodeId owner{1};
constexpr NodeId member{2};
constexpr ProcessId quick{member, 0, 0};
constexpr ProcessId slow{member, 0, 1};
constexpr ProcessId at_home{owner, 0, 0};
constexpr ContextId context_id{9, 1};

std::vector<ReclaimRequest> reclaim_request_for(ContextId reclaim) {
  return {{reclaim, {quick, slow}}};
}

TEST(ContextIdAllocator, ReusesAnIdOnlyOnceEveryMemberNodeHasReturnedItOrGone) {
  ContextIdAllocator allocator(owner, {4});
  const ContextId first = *allocator.allocate({slow, at_home, quick});
  EXPECT_FALSE(allocator.has_reclaim_requests());
  while (!allocator.has_reclaim_requests()) ASSERT_TRUE(allocator.allocate({at_home}));
  EXPECT_EQ(allocator.take_reclaim_requests()[member], reclaim_request_for(first));

  allocator.on_returned(owner, std::vector{first});
  EXPECT_NE(allocator.allocate({at_home})->id, first.id);
  allocator.on_evicted(member);
  EXPECT_EQ(allocator.allocate({at_home}), (ContextId{first.id, first.epoch + 1}));
}

TEST(ContextIdAllocator, UsesOnlyItsOwnIdsAndSaysWhenTheyRunOut) {
  constexpr std::size_t nodes = 1000;
  ContextIdAllocator allocator(owner, {nodes});
  while (const auto allocated = allocator.allocate({quick})) {
    ASSERT_LT(allocated->id, ContextIdRanges{nodes}.founders_end());
    ASSERT_EQ((allocated->id - first_dynamic_context_id) % nodes, index_of(owner));
  }
  EXPECT_GT(allocator.ids_used(), 16'000);
}

TEST(ContextIdAllocator, LoansLeaveTwoThousandIdsForEachRankAtAnySize) {
  for (const ContextIdRanges ranges : {ContextIdRanges{512, 8}, ContextIdRanges{300, 128}}) {
    ContextIdAllocator allocator(owner, ranges);
    while (allocator.can_lend()) ASSERT_TRUE(allocator.allocate({quick}));
    const std::size_t lent = allocator.ids_used();
    while (const auto own = allocator.allocate({at_home}))
      ASSERT_LT(own->id, ranges.founders_end());
    EXPECT_GT(lent, 16'000);
    EXPECT_GE(allocator.ids_used() - lent, 2000 * ranges.ranks_per_node);
  }
}

TEST(ContextIdAllocator, NewcomersHaveAsManyIdsAsAFounderAndShareNone) {
  constexpr std::size_t nodes = 1000;
  std::uint32_t last = ContextIdRanges{nodes}.founders_end() - 1;
  for (const std::size_t earlier : {0, 1, 255, 256, 257, 4095}) {
    ContextIdAllocator allocator(node_at(nodes + earlier), {nodes});
    while (const auto allocated = allocator.allocate({quick})) {
      ASSERT_GT(allocated->id, last);
      last = allocated->id;
    }
    EXPECT_GT(allocator.ids_used(), earlier < 256 ? 16'000 : 2'000);
  }
  EXPECT_EQ(last + 1, ContextIdRanges{nodes}.end());
}

TEST(ContextIdTracker, ManyCreationsAtOnceTakeLinearMemory) {
  for (const std::uint32_t count : {100U, 2000U}) {
    ContextIdTracker tracker;
    for (std::uint32_t index = 0; index < count; ++index) tracker.on_creation_began(slow, index);
    for (std::uint32_t index = 0; index < count; ++index) {
      tracker.on_creation_ended(slow, index, ContextId{first_dynamic_context_id + index, 1});
      ASSERT_LE(tracker.size(), 2 * count);
    }
    EXPECT_EQ(tracker.size(), count);
  }
}

TEST(ContextIdTracker, KeepsAnIdThatIsStillOnItsWayToASlowMember) {
  ContextIdTracker tracker;
  tracker.on_creation_began(quick, 1);
  tracker.on_creation_ended(quick, 1, context_id);
  tracker.release(quick, context_id);
  ASSERT_TRUE(tracker.on_reclaim_requests(owner, reclaim_request_for(context_id)));

  // The process had reported this creation before the reclaim request, but the agent reads it now.
  tracker.on_creation_began(slow, 1);
  ASSERT_FALSE(tracker.on_channels_drained());
  EXPECT_FALSE(tracker.has_returns());
  tracker.on_creation_ended(slow, 1, context_id);
  EXPECT_FALSE(tracker.has_returns());

  tracker.release(slow, context_id);
  EXPECT_THAT(tracker.take_returns(), ElementsAre(Pair(owner, ElementsAre(context_id))));
  EXPECT_EQ(tracker.size(), 0);
}

TEST(ContextIdTracker, OverlappingCreationsCannotPutOffAReturnForEver) {
  ContextIdTracker tracker;
  tracker.on_creation_began(quick, 1);
  ASSERT_TRUE(tracker.on_reclaim_requests(owner, reclaim_request_for(context_id)));
  ASSERT_FALSE(tracker.on_channels_drained());
  tracker.on_creation_began(quick, 2);
  tracker.on_creation_ended(quick, 1, std::nullopt);
  EXPECT_TRUE(tracker.has_returns());
}

TEST(ContextIdTracker, WaitsForEachMembersCreationAndForNobodyElses) {
  ContextIdTracker tracker;
  for (const ProcessId process : {quick, slow, ProcessId{member, 0, 2}}) {
    tracker.on_creation_began(process, 1);
  }
  ASSERT_TRUE(tracker.on_reclaim_requests(owner, reclaim_request_for(context_id)));
  ASSERT_FALSE(tracker.on_channels_drained());
  tracker.on_creation_ended(quick, 1, std::nullopt);
  EXPECT_FALSE(tracker.has_returns());
  tracker.on_creation_ended(slow, 1, std::nullopt);
  EXPECT_TRUE(tracker.has_returns());
}

TEST(ContextIdTracker, AnUnfinishedCreationHoldsUpNoIdThatAnotherHasDelivered) {
  ContextIdTracker tracker;
  for (const std::uint64_t request_id : {1, 2}) {
    for (const ProcessId process : {quick, slow}) tracker.on_creation_began(process, request_id);
  }
  tracker.on_creation_ended(quick, 2, context_id);
  tracker.release(quick, context_id);
  ASSERT_TRUE(tracker.on_reclaim_requests(owner, reclaim_request_for(context_id)));
  ASSERT_FALSE(tracker.on_channels_drained());
  EXPECT_FALSE(tracker.has_returns());
  tracker.on_creation_ended(slow, 2, context_id);
  EXPECT_FALSE(tracker.has_returns());

  tracker.release(slow, context_id);
  EXPECT_TRUE(tracker.has_returns());
  EXPECT_EQ(tracker.size(), 2) << "only the unfinished creations are left";
}

TEST(ContextIdTracker, AReclaimDuringADrainNeedsADrainOfItsOwn) {
  ContextIdTracker tracker;
  ASSERT_TRUE(tracker.on_reclaim_requests(owner, reclaim_request_for(context_id)));
  ASSERT_FALSE(tracker.on_reclaim_requests(owner, reclaim_request_for({13, 1})));
  EXPECT_TRUE(tracker.on_channels_drained());
  EXPECT_THAT(tracker.take_returns()[owner], ElementsAre(context_id));
}

TEST(ContextIdTracker, ADeadProcessReleasesItsIds) {
  ContextIdTracker tracker;
  tracker.on_creation_ended(slow, 1, context_id);
  tracker.on_creation_began(slow, 2);
  ASSERT_TRUE(tracker.on_reclaim_requests(owner, reclaim_request_for(context_id)));
  ASSERT_FALSE(tracker.on_channels_drained());
  tracker.on_process_gone(slow);
  EXPECT_TRUE(tracker.has_returns());
  EXPECT_EQ(tracker.size(), 0);
}

}  // namespace
}  // namespace tocsin::protocol
