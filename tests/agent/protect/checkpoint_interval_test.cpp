#include "agent/protect/checkpoint_interval.hpp"

#include <gtest/gtest.h>

#include <random>

#include "agent/protect/checkpoint_cost.hpp"

namespace tocsin::agent {
namespace {

constexpr Instant start(1000h);

CheckpointInterval after_checkpoints(std::initializer_list<Duration> costs) {
  CheckpointInterval interval(std::nullopt, start);
  for (const Duration cost : costs) interval.on_taken(start, cost);
  return interval;
}

// The share of the time that becomes saved work, over 2,000 faults that come at random.
double goodput(std::optional<Duration> fixed, Duration cost, Duration between_faults) {
  CheckpointInterval interval(fixed, start);
  std::mt19937 random(1);
  Instant now = start;
  Duration saved{};
  for (int fault = 0; fault < 2000; ++fault) {
    const auto gap = between_faults * std::exponential_distribution<>()(random);
    const Instant struck = now + std::chrono::round<Duration>(gap);
    for (Instant due; (due = interval.next_due(now)) + cost <= struck; now = due + cost) {
      saved += due - now;
      interval.on_taken(due + cost, cost);
    }
    interval.on_fault(now = struck);
  }
  return 1.0 * saved / (now - start);
}

TEST(CheckpointInterval, WithoutFaultsItSpendsOneAndAHalfPercent) {
  EXPECT_EQ(after_checkpoints({3s, 3s, 3s}).get(start + 1min), 200s);
  EXPECT_EQ(after_checkpoints({1ms, 1ms, 1ms}).get(start + 1min), 10s);
}

TEST(CheckpointInterval, NeitherACostlyFirstCheckpointNorOneStallStretchesIt) {
  EXPECT_EQ(after_checkpoints({}).next_due(start), start + 10s);
  EXPECT_EQ(after_checkpoints({3s}).get(start + 13s), 13s);
  EXPECT_EQ(after_checkpoints({3s, 3s, 60s}).get(start + 1h), 200s);
}

TEST(CheckpointInterval, AFaultShortensItUntilItHasLongBeenQuiet) {
  CheckpointInterval interval = after_checkpoints({3s, 3s, 3s});
  interval.on_fault(start + 10min);
  EXPECT_EQ(interval.get(start + 10min), 57s);
  EXPECT_EQ(interval.get(start + 10h), 200s);
}

TEST(CheckpointInterval, AHostThatHasJoinedGoesByTheFaultsThatTheOthersHaveSeen) {
  CheckpointInterval founder = after_checkpoints({3s, 3s, 3s});
  CheckpointInterval newcomer = founder;
  const Instant now = start + 10min;
  founder.on_fault(now);
  founder.on_heard(now, newcomer.fault_rate(now));
  newcomer.on_heard(now, founder.fault_rate(now));
  EXPECT_EQ(founder.get(now), 57s);
  EXPECT_EQ(newcomer.get(now), 57s);
}

TEST(CheckpointInterval, ItComesWithinAPointOfTheBestFixedInterval) {
  using Case = std::pair<Duration, Duration>;
  for (const auto& [cost, between_faults] : {Case{200ms, 30s}, Case{2s, 10min}, Case{2s, 1h}}) {
    double best = 0;
    for (Duration fixed = 1s; fixed < between_faults; fixed += fixed / 4)
      best = std::max(best, goodput(fixed, cost, between_faults));
    EXPECT_GT(goodput(std::nullopt, cost, between_faults), best - 0.01);
  }
}

TEST(CheckpointCost, ItIncludesTheSlowdownUntilTheConfirmation) {
  CheckpointCost cost{.before = {10s, 10'000}, .pause = 100ms, .after = {1s, 750}};
  EXPECT_EQ(cost.total(), 350ms);
  cost.after.operations = 1200;
  EXPECT_EQ(cost.total(), 100ms);
}

TEST(CheckpointCost, AProgramThatSeldomCommunicatesIsChargedTheStoresProcessorTime) {
  const CheckpointCost cost{
      .before = {10s, 10}, .pause = 100ms, .after = {1s, 0}, .store_processor_time = 300ms};
  EXPECT_EQ(cost.total(), 400ms);
}

}  // namespace
}  // namespace tocsin::agent
