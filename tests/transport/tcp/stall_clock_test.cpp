#include "transport/tcp/stall_clock.hpp"

#include <gtest/gtest.h>

namespace tocsin::transport {
namespace {

constexpr Duration tick = 200ms;

// Moves `now` on to the next redial of a connection that is silent at every tick.
Duration await_redial(StallClock& clock, Instant& now) {
  const Instant began = now;
  do {
    clock.on_silence(now += tick);
  } while (!clock.take_redial(now));
  return now - began;
}

TEST(StallClock, SomeConnectionLastsForARecordThatTakesAMinute) {
  StallClock clock;
  Instant now = Instant() + 1h;
  EXPECT_LT(await_redial(clock, now), 5s);
  for (int redials = 0; redials < 3; ++redials) await_redial(clock, now);
  EXPECT_GT(await_redial(clock, now), 1min);

  clock.on_progress();
  EXPECT_LT(await_redial(clock, now), 5s);
}

TEST(StallClock, ALinkTriesAgainBeforeTheOutageTimeoutWheneverItsFaultHeals) {
  for (const Duration timeout : {60s, 120s, 240s, 300s, 3600s}) {
    StallClock clock(timeout);
    Instant now = Instant() + 1h;
    const Instant end = now + timeout;
    while (now < end - 10s) await_redial(clock, now);
    EXPECT_LT(now, end - 4s) << "of " << timeout / 1s << " s";
  }
}

TEST(StallClock, ConnectionsGetTheirTimeAgainOnceTheOutageTimeoutHasPassed) {
  StallClock clock(300s);
  Instant now = Instant() + 1h;
  for (const Instant end = now + 300s; now <= end + 1s;) await_redial(clock, now);
  EXPECT_GT(await_redial(clock, now), 1min);
}

TEST(StallClock, AConnectionThatCarriesBytesNowAndThenIsKept) {
  StallClock clock;
  Instant now = Instant() + 1h;
  for (int ticks = 1; ticks < 1000; ++ticks) {
    clock.on_silence(now += tick);
    if (ticks % 15 == 0) clock.postpone_redial(now);
    ASSERT_FALSE(clock.take_redial(now));
  }
}

}  // namespace
}  // namespace tocsin::transport
