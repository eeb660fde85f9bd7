#include "agent/protect/obstacle_history.hpp"

#include <gtest/gtest.h>

namespace tocsin::agent {
namespace {

class ObstacleHistoryTest : public testing::Test {
 protected:
  // Tries every 2 s for a minute. Returns whether the job gives up.
  bool gives_up(const auto& obstacles_at) {
    for (int second = 0; second < 60; second += 2) {
      history_.begin_try();
      for (const Obstacle& obstacle : obstacles_at(second)) {
        if (history_.add(obstacle, Instant{} + second * 1s)) return true;
      }
    }
    return false;
  }

 private:
  WaitRegistry waits_;
  ObstacleHistory history_{waits_};
};

TEST_F(ObstacleHistoryTest, ASocketLastsThoughStepsAreLongerThanTries) {
  EXPECT_TRUE(gives_up([](std::uint64_t second) {
    return std::vector<Obstacle>{{true, "rank 0 has a socket", second / 15}};
  }));
}

TEST_F(ObstacleHistoryTest, ASocketLastsWhicheverRankReportsFirst) {
  EXPECT_TRUE(gives_up([](std::uint64_t second) {
    std::vector<Obstacle> obstacles{{true, "rank 0 has a socket", second},
                                    {true, "rank 1 has a socket", second}};
    if (second % 4 == 0) std::swap(obstacles[0], obstacles[1]);
    return obstacles;
  }));
}

TEST_F(ObstacleHistoryTest, AChildMayBeWaitedForAtAnyLength) {
  EXPECT_FALSE(gives_up([](std::uint64_t second) {
    return std::vector<Obstacle>{{true, "rank 0 has a child", second < 4 ? second : 4}};
  }));
}

}  // namespace
}  // namespace tocsin::agent
