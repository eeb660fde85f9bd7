#include <gtest/gtest.h>

#include <csignal>

#include "agent/job/crash_loop_detector.hpp"
#include "agent/job/crash_score.hpp"

namespace tocsin::agent {
namespace {

int rounds_to_threshold(CrashScore score, std::size_t here, std::size_t elsewhere) {
  int rounds = 0;
  for (; rounds < 100 && !score.is_over_threshold(); ++rounds) score.add_round(here, elsewhere, 7);
  return rounds;
}

TEST(CrashScore, DeathsThatComeTogetherCountOnce) {
  EXPECT_EQ(rounds_to_threshold({}, 1, 0), 3);
  EXPECT_EQ(rounds_to_threshold({}, 64, 0), 3);
}

TEST(CrashScore, DeathsThatAreAsCommonElsewhereDoNotCount) {
  EXPECT_EQ(rounds_to_threshold({}, 1, 7), 100);
  EXPECT_EQ(rounds_to_threshold({}, 64, std::size_t{7} * 64), 100);
}

TEST(CrashScore, AfterAStormAFaultyNodeIsStillFoundBeforeItsCrashesEndTheJob) {
  CrashScore score;
  score.add_round(1, 1'000'000, 7);
  EXPECT_LT(rounds_to_threshold(score, 1, 0), CrashLoopDetector::crashes_max);
}

ExitRecord death_of(std::optional<std::uint32_t> rank, int signal, std::uint64_t collectives = 0) {
  return {.rank = rank,
          .stage = ExitRecord::Stage::attached,
          .is_spawned = true,
          .collectives = collectives,
          .status = ExitStatus{.signal = signal}};
}

void recover(CrashLoopDetector& crash_loops, const CrashLoopDetector::Checkpoints& checkpoints) {
  crash_loops.on_death_notice();
  crash_loops.on_recovery(Instant(), checkpoints);
}

// Rank 3 crashes, and `advance` says what happens before it does so again.
int crashes_to_the_end(CrashLoopDetector::Checkpoints checkpoints, auto advance) {
  CrashLoopDetector crash_loops;
  ExitRecord crash = death_of(3, SIGSEGV);
  int crashes = 1;
  for (; crashes < 1000 && !crash_loops.count(Instant() + 1h, crash, checkpoints); ++crashes) {
    recover(crash_loops, checkpoints);
    advance(checkpoints, crash);
  }
  return crashes;
}

TEST(CrashLoopDetector, KillsThatStrikeManyRanksEndTheJobOnlyAfterAMinuteWithoutProgress) {
  const ExitRecord killed = death_of(3, SIGKILL);
  CrashLoopDetector crash_loops;
  for (int count = 0; count < 5 * CrashLoopDetector::recoveries_max; ++count) {
    ASSERT_FALSE(crash_loops.count(Instant() + 1s, killed, {true, 1, 1}));
    recover(crash_loops, {true, 1, 1});
    crash_loops.on_survived(3);
  }
  EXPECT_TRUE(crash_loops.count(Instant() + 61s, killed, {true, 1, 1}));
  EXPECT_FALSE(crash_loops.count(Instant() + 62s, killed, {true, 2, 2}));
}

TEST(CrashLoopDetector, DeathsOnOtherNodesCountTowardsTheJobsLimit) {
  CrashLoopDetector crash_loops(true);
  for (int count = 1; count < CrashLoopDetector::recoveries_max; ++count) recover(crash_loops, {});
  EXPECT_FALSE(crash_loops.count(Instant() + 1h, death_of(1, SIGKILL), {}));
  recover(crash_loops, {});
  EXPECT_TRUE(crash_loops.count(Instant() + 1h, death_of(2, SIGKILL), {}));
}

TEST(CrashLoopDetector, KillsThatStrikeAtAnyPointAreToleratedForLonger) {
  CrashLoopDetector crash_loops(true);
  for (std::uint32_t count = 0; count < 2 * CrashLoopDetector::recoveries_max; ++count) {
    ASSERT_FALSE(crash_loops.count(Instant() + 2min, death_of(count, SIGKILL, count % 7 * 10), {}));
    recover(crash_loops, {});
  }
  EXPECT_TRUE(crash_loops.count(Instant() + 1h, death_of(1, SIGKILL), {}));
}

TEST(CrashLoopDetector, SpawnedProcessesThatCrashTogetherCountOnce) {
  CrashLoopDetector crash_loops(true);
  const ExitRecord crash = death_of(std::nullopt, SIGBUS);
  for (int round = 1; round < CrashLoopDetector::protected_crashes_max; ++round) {
    for (int worker = 0; worker < 16; ++worker)
      ASSERT_FALSE(crash_loops.count(Instant(), crash, {}));
    recover(crash_loops, {});
  }
  EXPECT_TRUE(crash_loops.count(Instant(), crash, {}));
}

TEST(CrashLoopDetector, SavingTheRestoredStateAgainIsNoProgress) {
  const auto save_twice = [](auto& checkpoints, auto&) { checkpoints.count += 2; };
  EXPECT_EQ(crashes_to_the_end({true, 5, 5}, save_twice), CrashLoopDetector::crashes_max);
  EXPECT_EQ(crashes_to_the_end({true, 1, 1}, save_twice), CrashLoopDetector::unseen_crashes_max);
}

TEST(CrashLoopDetector, CheckpointsThatShareALabelAreProgress) {
  const auto save_often = [](auto& checkpoints, auto&) { checkpoints.count += 3; };
  EXPECT_EQ(crashes_to_the_end({true, 1, 1}, save_often), 1000);
}

TEST(CrashLoopDetector, AProgramWithItsOwnCheckpointsEndsOnlyForCrashesAtOnePoint) {
  EXPECT_EQ(crashes_to_the_end({false}, [](auto&, auto&) {}),
            CrashLoopDetector::unseen_crashes_max);
  EXPECT_EQ(crashes_to_the_end({false}, [](auto&, auto& crash) { crash.collectives ^= 100; }),
            1000);
}

}  // namespace
}  // namespace tocsin::agent
