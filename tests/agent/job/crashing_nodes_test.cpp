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

TEST(CrashLoopDetector, KillsThatStrikeManyRanksEndTheJobOnlyAfterAMinuteWithoutProgress) {
  const ExitRecord killed{
      .rank = 3, .stage = ExitRecord::Stage::attached, .status = ExitStatus{.signal = SIGKILL}};
  CrashLoopDetector crash_loops;
  for (int count = 0; count < 5 * CrashLoopDetector::kills_max; ++count) {
    ASSERT_FALSE(crash_loops.count(Instant() + 1s, killed, 10));
    crash_loops.on_survived(3);
  }
  EXPECT_TRUE(crash_loops.count(Instant() + 61s, killed, 10));
  EXPECT_FALSE(crash_loops.count(Instant() + 62s, killed, 20));
}

}  // namespace
}  // namespace tocsin::agent
