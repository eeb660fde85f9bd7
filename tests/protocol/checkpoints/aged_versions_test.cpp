#include "protocol/checkpoints/aged_versions.hpp"

#include <gmock/gmock.h>

#include "protocol/checkpoints/watermarks.hpp"

namespace tocsin::checkpoints {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Version N is of minute N. Returns those that are kept after 100 minutes.
std::vector<Stamp> kept_after_many(Watermarks watermarks, Stamp last_outlived = 100) {
  for (Stamp stamp = 1; stamp <= 100; ++stamp) {
    const Stamp now = stamp * (1min / 1ns);
    watermarks.merge({.outlived_by_any = std::min(stamp - 1, last_outlived)});
    watermarks.merge({.aged = choose_aged(watermarks, {{stamp}, now}, now)});
  }
  std::vector<Stamp> stamps;
  for (const Flush& flush : watermarks.aged_flushes()) stamps.push_back(flush.version.stamp);
  return stamps;
}

TEST(AgedVersions, TheirDistanceDoubles) {
  EXPECT_THAT(kept_after_many({.is_protected = true}), ElementsAre(31, 71));
}

TEST(AgedVersions, OneFromBeforeAHangOutsideMpiStays) {
  EXPECT_THAT(kept_after_many({.is_protected = true}, 25), ElementsAre(11, 31));
}

TEST(AgedVersions, NoneIsKeptWithoutProtectionOrBelowTheFloor) {
  EXPECT_THAT(kept_after_many({}), IsEmpty());
  EXPECT_THAT(kept_after_many({.is_protected = true, .aged_floor = 95}), ElementsAre(95));
}

}  // namespace
}  // namespace tocsin::checkpoints
