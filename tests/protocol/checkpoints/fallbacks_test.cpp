#include "protocol/checkpoints/fallbacks.hpp"

#include <gmock/gmock.h>

#include "protocol/checkpoints/watermarks.hpp"

namespace tocsin::checkpoints {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Outlived = std::function<Stamp(Stamp next)>;

// Flushes the versions 1 to 100, and returns those that stay beside the last.
std::vector<Stamp> kept_after_many(const Outlived& by_all, const Outlived& by_any,
                                   Watermarks watermarks = {}) {
  for (Stamp stamp = 1; stamp <= 100; ++stamp) {
    watermarks.merge({.flushing = {{{stamp}, stamp}},
                      .outlived_by_all = by_all(stamp),
                      .outlived_by_any = by_any(stamp)});
    watermarks.merge({.on_disk = {{stamp}, stamp}, .fallbacks = choose_fallbacks(watermarks)});
    EXPECT_LE(watermarks.fallbacks.flushes.size(), 3);
  }
  std::vector<Stamp> stamps;
  stamps.reserve(watermarks.fallbacks.flushes.size());
  for (const Flush& flush : watermarks.fallbacks.flushes) stamps.push_back(flush.version.stamp);
  return stamps;
}

Outlived until(Stamp last) {
  return [last](Stamp next) { return std::min(next - 1, last); };
}

TEST(Fallbacks, AHealthyJobKeepsOnlyTheFlushBefore) {
  EXPECT_THAT(kept_after_many(until(100), until(100)), ElementsAre(99));
}

TEST(Fallbacks, AHangKeepsTheLastFromBeforeIt) {
  EXPECT_THAT(kept_after_many(until(7), until(7)), ElementsAre(7));
}

TEST(Fallbacks, ARankThatHasLongBeenIdleDoesNotHideALaterHangOfTheRest) {
  EXPECT_THAT(kept_after_many(until(7), until(60)), ElementsAre(7, 8, 60));
}

TEST(Fallbacks, TheOldestAdvancesThoughTheSlowestRankAlwaysLags) {
  const auto ten_behind = [](Stamp next) { return next - std::min<Stamp>(next, 10); };
  EXPECT_GE(kept_after_many(ten_behind, until(100)).front(), 80);
}

TEST(Fallbacks, AFullDiskKeepsOnlyTheLastThatSomeRankHasOutlived) {
  const Watermarks full{.flush_failure = {{}, "cannot write part-0: No space left on device"}};
  EXPECT_THAT(kept_after_many(until(7), until(100), full), ElementsAre(99));
  EXPECT_THAT(kept_after_many(until(7), until(60), full), ElementsAre(60));
}

TEST(Fallbacks, AJobThatReportsNoProgressKeepsNone) {
  EXPECT_THAT(kept_after_many(until(0), until(0)), IsEmpty());
}

// On a disk that lacks the source, nothing else would show that the fallback is not the newest.
TEST(Fallbacks, AFlushBetweenAFallbackAndTheSourceIsNotLeftOver) {
  const Flush fallback{{4}, 10};
  const Flush between{{5}, 20};
  Watermarks watermarks{.history = {.source = {{5}, 30}}};
  EXPECT_TRUE(watermarks.is_left_over(between, true, {}));
  watermarks.fallbacks.flushes = {fallback};
  EXPECT_FALSE(watermarks.is_left_over(between, true, {}));
}

}  // namespace
}  // namespace tocsin::checkpoints
