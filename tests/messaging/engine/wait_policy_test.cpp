#include "messaging/engine/wait_policy.hpp"

#include <gtest/gtest.h>

namespace tocsin::messaging {
namespace {

using Step = WaitPolicy::Step;
constexpr Instant start(1h);

TEST(WaitPolicy, SpinsOnlyWhileNobodyElseWantsTheCore) {
  WaitPolicy policy;
  EXPECT_EQ(policy.next_step(start, 0s, false), Step::spin);
  EXPECT_EQ(policy.next_step(start, 0s, true), Step::yield);

  policy.on_yielded(start, start + 50us);
  EXPECT_EQ(policy.next_step(start + 50us, 0s, false), Step::yield);
  policy.on_yielded(start + 50us, start + 51us);
  EXPECT_EQ(policy.next_step(start + 51us, 0s, false), Step::spin);
}

TEST(WaitPolicy, EveryLongWaitEndsInSleep) {
  const WaitPolicy policy;
  EXPECT_EQ(policy.next_step(start, 1s, false), Step::sleep);
  EXPECT_EQ(policy.next_step(start, 1s, true), Step::sleep);
}

TEST(WaitPolicy, AProcessWithItsOwnCoreStaysAwakeThroughAnotherRanksStall) {
  const WaitPolicy policy;
  EXPECT_NE(policy.next_step(start, 50ms, false, 50ms), Step::sleep);
  EXPECT_EQ(policy.next_step(start, 50ms, true, 50ms), Step::sleep);
}

// Only a sleeper records what it waits for, and the path tests need that from 500 ms on.
TEST(WaitPolicy, ALongWaitSleepsBetweenMessagesThatTrickleIn) {
  EXPECT_EQ(WaitPolicy().next_step(start, 10ms, false, 400ms), Step::sleep);
}

TEST(WaitPolicy, SeldomYieldsToAProcessThatComputes) {
  WaitPolicy policy;
  Duration lost{};
  for (Instant now = start; now < start + 10s; now += 100us) {
    if (policy.next_step(now, 0s, true) != Step::yield) continue;
    policy.on_yielded(now, now + 4ms);
    now += 4ms;
    lost += 4ms;
  }
  EXPECT_LT(lost, 100ms);
  EXPECT_EQ(policy.next_step(start + 11s, 0s, true), Step::yield);
}

}  // namespace
}  // namespace tocsin::messaging
