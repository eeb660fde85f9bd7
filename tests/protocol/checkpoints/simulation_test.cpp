#include <gtest/gtest.h>

#include "sim/checkpoints/rounds.hpp"
#include "sim/checkpoints/scenario.hpp"
#include "sim/options.hpp"

namespace tocsin::sim {
namespace {

TEST(SimulatedCheckpoints, AConfirmedVersionIsKeptThroughLossesRollbacksAndPowerCuts) {
  for (std::uint64_t seed = test_seed(); seed < test_seed() + 30; ++seed) {
    ASSERT_NO_THROW(run_checkpoints(seed))
        << "tocsin-sim sweep checkpoints --trace --first " << seed;
  }
}

TEST(SimulatedCheckpoints, NodesThatGetNoticeLeaveTheVersionAsSafeAsItWas) {
  for (std::uint64_t seed = test_seed(); seed < test_seed() + 20; ++seed) {
    ASSERT_NO_THROW(run_notices(seed)) << "tocsin-sim sweep notices --trace --first " << seed;
  }
}

TEST(SimulatedCheckpoints, AConfirmedVersionOutlivesANamedRack) {
  for (std::uint64_t seed = test_seed(); seed < test_seed() + 20; ++seed) {
    ASSERT_NO_THROW(run_named_racks(seed))
        << "tocsin-sim sweep named-racks --trace --first " << seed;
  }
}

TEST(SimulatedCheckpoints,
     AFlushThatLostMostOfItsDisksBeforeItWasConfirmedDoesNotPassForTheNewest) {
  EXPECT_NO_THROW(run_checkpoints(1054));
}

TEST(SimulatedCheckpoints, AFlushThatLostAllOfItsDisksDoesNotPassForTheNewest) {
  EXPECT_NO_THROW(run_checkpoints(4380));
}

TEST(SimulatedCheckpoints, AVersionThatWasFlushedTwiceNeedsMostOfTheSecondFlush) {
  EXPECT_NO_THROW(run_checkpoints(24709));
}

TEST(SimulatedCheckpoints, TheLoneCommitRecordOfAReturningDiskDoesNotBlockAResume) {
  EXPECT_NO_THROW(run_checkpoints(3027));
  EXPECT_NO_THROW(run_checkpoints(3617));
}

TEST(SimulatedCheckpoints, AShardThatComesAfterANewerVersionIsConfirmedIsNotKept) {
  EXPECT_NO_THROW(run_checkpoints(3723));
}

TEST(SimulatedRounds, HostsTakeTheSameTurnsAndNoneRunsTooSoonOrStaysParkedForGood) {
  for (std::uint64_t seed = test_seed(); seed < test_seed() + 5000; ++seed)
    ASSERT_NO_THROW(run_rounds(seed)) << "tocsin-sim sweep rounds --trace --first " << seed;
}

}  // namespace
}  // namespace tocsin::sim
