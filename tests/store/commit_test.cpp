#include "store/commit.hpp"

#include <gtest/gtest.h>

namespace tocsin::store {
namespace {

// As after an eviction, if the node that stands in has no memory for its share.
TEST(Commit, NobodyWaitsForTheDrainOfAVersionWhoseCopiesCannotBeMadeAgain) {
  const Version version{.stamp = 1000, .label = 1, .part_count = 2};
  const Progress one_copy_short{.held = {{version, 1}}};
  const View view(1);
  Commit commit(NodeId{0}, view);
  commit.merge({.committed = version, .folder = "checkpoints", .hurried = version});
  (void)commit.step({}, 2000, one_copy_short);
  EXPECT_EQ(commit.marks().fate(version, Level::disk), Fate::open);

  commit.merge({.uncopied = {{version}, "no memory"}});
  (void)commit.step({}, 2001, one_copy_short);
  EXPECT_EQ(commit.marks().fate(version, Level::disk), Fate::failed);
  EXPECT_EQ(commit.marks().undrained.reason, "no memory");
  EXPECT_EQ(commit.marks().fate(version, Level::memory), Fate::confirmed);
}

TEST(Marks, TheCauseOfAFailedDrainOutlastsItsConsequences) {
  const Drain drain{{1, 40, 6}, 1};
  const Marks cause{.undrained = {drain, "node 0: no space"}};
  const Marks consequence{.undrained = {drain, "node 2: no folder", false}};
  Marks early = cause;
  early.merge(consequence);
  Marks late = consequence;
  late.merge(cause);
  EXPECT_EQ(early, cause);
  EXPECT_EQ(late, cause);
}

}  // namespace
}  // namespace tocsin::store
