#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "protocol/registry/borrower.hpp"
#include "protocol/registry/lender.hpp"

namespace tocsin::protocol {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr NodeId owner{1};
constexpr NodeId member{2};
constexpr ProcessId quick{member, 0, 0};
constexpr ProcessId slow{member, 0, 1};
constexpr ProcessId at_home{owner, 0, 0};
constexpr GroupKey key{9, 1};

std::vector<Recall> recall_of(GroupKey recalled) { return {{recalled, {quick, slow}}}; }

TEST(Lender, LendsAnIdAgainOnlyOnceEveryMemberNodeHasReturnedItOrGone) {
  Lender lender(owner, 4);
  const GroupKey first = *lender.lend({slow, at_home, quick});
  EXPECT_FALSE(lender.has_recalls());
  while (!lender.has_recalls()) ASSERT_TRUE(lender.lend({at_home}));
  EXPECT_EQ(lender.take_recalls()[member], recall_of(first));

  lender.on_returned(owner, std::vector{first});
  EXPECT_NE(lender.lend({at_home})->id, first.id);
  lender.on_evicted(member);
  EXPECT_EQ(lender.lend({at_home}), (GroupKey{first.id, first.epoch + 1}));
}

TEST(Lender, UsesOnlyItsOwnIdsAndSaysWhenTheyRunOut) {
  constexpr std::size_t nodes = 1000;
  Lender lender(owner, nodes);
  while (const auto lent = lender.lend({quick})) {
    ASSERT_LT(lent->id, group_id_limit(nodes));
    ASSERT_EQ((lent->id - first_lent_group_id) % nodes, index_of(owner));
  }
  EXPECT_GT(lender.ids_used(), 16'000);
}

TEST(Borrower, KeepsAKeyThatIsStillOnItsWayToASlowMember) {
  Borrower borrower;
  borrower.on_creation_began(quick, 1);
  borrower.on_creation_ended(quick, 1, key);
  borrower.release(quick, key);
  ASSERT_TRUE(borrower.on_recalled(owner, recall_of(key)));

  // This was in the channel all along.
  borrower.on_creation_began(slow, 1);
  ASSERT_FALSE(borrower.on_channels_drained());
  EXPECT_FALSE(borrower.has_returns());
  borrower.on_creation_ended(slow, 1, key);
  EXPECT_FALSE(borrower.has_returns());

  borrower.release(slow, key);
  EXPECT_THAT(borrower.take_returns(), ElementsAre(Pair(owner, ElementsAre(key))));
  EXPECT_EQ(borrower.size(), 0);
}

TEST(Borrower, OverlappingCreationsCannotPutOffAReturnForEver) {
  Borrower borrower;
  borrower.on_creation_began(quick, 1);
  ASSERT_TRUE(borrower.on_recalled(owner, recall_of(key)));
  ASSERT_FALSE(borrower.on_channels_drained());
  borrower.on_creation_began(quick, 2);
  borrower.on_creation_ended(quick, 1, std::nullopt);
  EXPECT_TRUE(borrower.has_returns());
}

TEST(Borrower, WaitsForEachMembersCreationAndForNobodyElses) {
  Borrower borrower;
  for (const ProcessId process : {quick, slow, ProcessId{member, 0, 2}}) {
    borrower.on_creation_began(process, 1);
  }
  ASSERT_TRUE(borrower.on_recalled(owner, recall_of(key)));
  ASSERT_FALSE(borrower.on_channels_drained());
  borrower.on_creation_ended(quick, 1, std::nullopt);
  EXPECT_FALSE(borrower.has_returns());
  borrower.on_creation_ended(slow, 1, std::nullopt);
  EXPECT_TRUE(borrower.has_returns());
}

TEST(Borrower, ARecallDuringADrainNeedsADrainOfItsOwn) {
  Borrower borrower;
  ASSERT_TRUE(borrower.on_recalled(owner, recall_of(key)));
  ASSERT_FALSE(borrower.on_recalled(owner, recall_of({13, 1})));
  EXPECT_TRUE(borrower.on_channels_drained());
  EXPECT_THAT(borrower.take_returns()[owner], ElementsAre(key));
}

TEST(Borrower, TheDeadHoldNothing) {
  Borrower borrower;
  borrower.on_creation_ended(slow, 1, key);
  borrower.on_creation_began(slow, 2);
  ASSERT_TRUE(borrower.on_recalled(owner, recall_of(key)));
  ASSERT_FALSE(borrower.on_channels_drained());
  borrower.on_process_gone(slow);
  EXPECT_TRUE(borrower.has_returns());
  EXPECT_EQ(borrower.size(), 0);
}

}  // namespace
}  // namespace tocsin::protocol
