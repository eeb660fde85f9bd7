#include "messaging/engine/patience.hpp"

#include <gtest/gtest.h>

namespace tocsin::messaging {
namespace {

using Step = Patience::Step;
constexpr Instant start(1h);

TEST(Patience, SpinsOnlyWhileNobodyElseWantsTheCore) {
  Patience patience;
  EXPECT_EQ(patience.next_step(start, 0s, false), Step::spin);
  EXPECT_EQ(patience.next_step(start, 0s, true), Step::yield);

  patience.on_yielded(start, start + 50us);
  EXPECT_EQ(patience.next_step(start + 50us, 0s, false), Step::yield);
  patience.on_yielded(start + 50us, start + 51us);
  EXPECT_EQ(patience.next_step(start + 51us, 0s, false), Step::spin);
}

TEST(Patience, EveryLongWaitEndsInSleep) {
  const Patience patience;
  EXPECT_EQ(patience.next_step(start, 1s, false), Step::sleep);
  EXPECT_EQ(patience.next_step(start, 1s, true), Step::sleep);
}

TEST(Patience, SeldomYieldsToAProcessThatComputes) {
  Patience patience;
  Duration lost{};
  for (Instant now = start; now < start + 10s; now += 100us) {
    if (patience.next_step(now, 0s, true) != Step::yield) continue;
    patience.on_yielded(now, now + 4ms);
    now += 4ms;
    lost += 4ms;
  }
  EXPECT_LT(lost, 100ms);
  EXPECT_EQ(patience.next_step(start + 11s, 0s, true), Step::yield);
}

}  // namespace
}  // namespace tocsin::messaging
