#include "agent/protect/checkpoint_interval.hpp"

#include <gtest/gtest.h>

#include <random>

#include "agent/protect/checkpoint_cost.hpp"

namespace tocsin::agent {
namespace {

constexpr Instant start(1000h);

// They were taken 200 s apart.
CheckpointInterval after_checkpoints(std::initializer_list<Duration> costs) {
  CheckpointInterval interval(std::nullopt, start);
  for (Instant now = start; const Duration cost : costs) interval.on_taken(now += 200s, cost);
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
  EXPECT_EQ(after_checkpoints({3s, 3s, 3s}).get(start + 10min), 200s);
  EXPECT_EQ(after_checkpoints({1ms, 1ms, 1ms}).get(start + 10min), 10s);
}

TEST(CheckpointInterval, NeitherACostlyFirstCheckpointNorOneStallStretchesIt) {
  EXPECT_EQ(after_checkpoints({}).next_due(start), start + 10s);
  CheckpointInterval young(std::nullopt, start);
  young.on_taken(start + 13s, 600ms);
  EXPECT_EQ(young.get(start + 13s), 13s);
  EXPECT_EQ(after_checkpoints({3s, 3s, 60s}).get(start + 1h), 200s);
}

TEST(CheckpointInterval, AYoungJobSpendsAtMostFivePercent) {
  CheckpointInterval interval(std::nullopt, start);
  interval.on_taken(start + 13s, 3s, 20s);
  EXPECT_EQ(interval.get(start + 13s), 60s);
  interval.revise_cost(40s);
  EXPECT_EQ(interval.get(start + 13s), 800s);
  interval.revise_cost(1s);
  EXPECT_EQ(interval.get(start + 13s), 40s) << "the store must rest for as long as it has worked";
}

TEST(CheckpointInterval, TheEarlyCheckpointsAreMadeUpFor) {
  for (const Duration cost : {200ms, 700ms, 30'000ms}) {
    CheckpointInterval interval(std::nullopt, start);
    Instant now = start;
    for (int count = 0; count < 8; ++count)
      interval.on_taken(now = interval.next_due(now) + cost, cost);
    EXPECT_NEAR(8.0 * cost / (now - start), 0.015, 0.0005);
  }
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
  founder.on_heard(now, newcomer.fault_record(now));
  newcomer.on_heard(now, founder.fault_record(now));
  EXPECT_EQ(founder.get(now), 57s);
  EXPECT_EQ(newcomer.get(now), 57s);
}

TEST(CheckpointInterval, AHostThatHasJoinedDoesNotPutOffTheVoteInWhichItHearsOfThem) {
  for (const std::optional<Duration> fixed : {std::optional<Duration>(), {1min}}) {
    CheckpointInterval founder(fixed, start);
    const Instant now = start + 50s;
    founder.on_fault(now);
    CheckpointInterval newcomer(fixed, now);
    newcomer.on_joined();
    EXPECT_LE(newcomer.next_due(now), founder.next_due(now));
  }
}

TEST(CheckpointInterval, ItComesWithinAPointOfTheBestFixedInterval) {
  using Case = std::pair<Duration, Duration>;
  for (const auto& [cost, between_faults] :
       {Case{200ms, 30s}, Case{2s, 10min}, Case{2s, 1h}, Case{2s, 1min}}) {
    double best = 0;
    for (Duration fixed = 1s; fixed < between_faults; fixed += fixed / 4)
      best = std::max(best, goodput(fixed, cost, between_faults));
    EXPECT_GT(goodput(std::nullopt, cost, between_faults), best - 0.01);
  }
}

TEST(CheckpointInterval, TheFirstThreeCostsDoNotStretchItAfterAFault) {
  CheckpointInterval interval = after_checkpoints({9s, 9s, 9s, 3s});
  interval.on_fault(start + 10min);
  EXPECT_EQ(interval.get(start + 10min), 57s);
  interval = after_checkpoints({9s, 9s, 9s, 1s, 3s, 3s});
  interval.on_fault(start + 10min);
  EXPECT_EQ(interval.get(start + 10min), 57s) << "one cost that is too low must not count either";
}

TEST(CheckpointInterval, ARunRemembersItsFaultsButNotItsTimeInTheQueue) {
  CheckpointInterval first(std::nullopt, start);
  const auto resumed = [&](bool was_stopped) {
    const Instant now = start + 100h;
    CheckpointInterval next = after_checkpoints({3s, 3s, 3s});
    next.on_resumed(now, first.fault_record(start + 10min), was_stopped);
    return next.get(now);
  };
  EXPECT_EQ(resumed(/*was_stopped=*/true), 200s);
  EXPECT_EQ(resumed(/*was_stopped=*/false), 57s);
  first.on_fault(start + 7min);
  EXPECT_EQ(resumed(/*was_stopped=*/true), 57s);
}

TEST(FaultHistory, ItFollowsABurstAfterAQuietDayAndThenTheCalm) {
  FaultHistory faults(start);
  Instant now = start + 24h;
  for (int count = 0; count < 2; ++count) faults.add(now += 1min);
  EXPECT_EQ(faults.between_faults(now), 2min);
  for (int count = 0; count < 20; ++count) faults.add(now += 1min);
  EXPECT_EQ(faults.between_faults(now), 1min);
  EXPECT_EQ(faults.between_faults(now + 2h), 1h);
}

TEST(HoldPolicy, AHoldNeedsFaultsAndAMeasurementAndEndsWhereItStopsPaying) {
  HoldPolicy holds;
  EXPECT_EQ(holds.pause_max(32s), 0s);
  holds.on_unheld(1s, 3s);
  EXPECT_EQ(holds.pause_max(std::nullopt), 0s);
  EXPECT_EQ(holds.pause_max(32s), 1500ms);
}

TEST(HoldPolicy, HoldsThatAreTooShortBecomeRareAndOthersAreTheRule) {
  const auto holds_in_a_hundred = [](bool is_in_time) {
    HoldPolicy holds;
    int count = 0;
    for (int checkpoint = 0; checkpoint < 100; ++checkpoint) {
      const bool is_held = holds.pause_max(30s) > 0s;
      is_held ? holds.on_held(is_in_time) : holds.on_unheld(1s, 3s);
      count += is_held ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(holds_in_a_hundred(false), 7);
  EXPECT_EQ(holds_in_a_hundred(true), 94);
}

TEST(CheckpointCost, ItIncludesTheSlowdownUntilTheConfirmation) {
  CheckpointCost cost{.before = {10s, 10'000}, .pause = 100ms, .after = {1s, 750}};
  EXPECT_EQ(cost.total(), 350ms);
  cost.after.operations = 1200;
  EXPECT_EQ(cost.total(), 100ms);
}

TEST(CheckpointCost, CheckpointsInARowAreMeasuredAgainstAnEarlierRest) {
  CheckpointCost cost{.before = {10s, 10'000}, .pause = 100ms, .after = {1s, 750}};
  cost.begin_next({});
  EXPECT_EQ(cost.total(), 350ms);
  cost.begin_next({2s, 3000});
  EXPECT_EQ(cost.total(), 600ms);
}

TEST(CheckpointCost, AProgramThatSeldomCommunicatesIsChargedTheStoresProcessorTime) {
  const CheckpointCost cost{
      .before = {10s, 10}, .pause = 100ms, .after = {1s, 0}, .store_processor_time = 300ms};
  EXPECT_EQ(cost.total(), 400ms);
}

}  // namespace
}  // namespace tocsin::agent
