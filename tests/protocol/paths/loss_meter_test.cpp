#include "protocol/paths/loss_meter.hpp"

#include <gtest/gtest.h>

#include <functional>

namespace tocsin::protocol {
namespace {

constexpr int rounds = 32;

// `loses_tail` says, for each round of a window, which end of its train loses 12 probes of 32.
bool shows_overflow(const std::function<bool(int round)>& loses_tail) {
  LossMeter meter(rounds * thresholds::round);
  Instant now = Instant() + 1h;
  for (int round = 1; round <= rounds; ++round, now += thresholds::round) {
    const int first = loses_tail(round) ? 0 : 12;
    for (int index = first; index < first + 20; ++index) {
      meter.on_probe(now, {.stamp = {.round = static_cast<std::uint64_t>(round)},
                           .index = static_cast<std::uint8_t>(index),
                           .train_length = 32});
    }
  }
  return meter.tail_drop(now + thresholds::train_spread_max).shows_overflow();
}

TEST(LossMeter, LostTailsShowAFullQueue) {
  EXPECT_TRUE(shows_overflow([](int) { return true; }));
}

TEST(LossMeter, BurstsThatHaveLatelyTakenMoreTailsThanHeadsDoNot) {
  EXPECT_FALSE(shows_overflow([](int round) { return round % (round > 21 ? 4 : 2) != 1; }));
}

}  // namespace
}  // namespace tocsin::protocol
