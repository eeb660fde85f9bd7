#include "snapshot/files/extents.hpp"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace tocsin::snapshot::files {
namespace {

TEST(Extents, GiveEachOffsetOnceAsABitSetWould) {
  constexpr std::size_t size = 200;
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    Extents extents;
    std::bitset<size> held;
    for (int step = 0; step < 30; ++step) {
      const std::uint64_t begin = random() % (size - 20);
      const Extent added{begin, begin + random() % 20};
      std::bitset<size> expected, given;
      for (std::uint64_t at = added.begin; at < added.end; ++at) expected[at] = !held[at];

      ASSERT_EQ(extents.contains(added), expected.none());
      for (const Extent& part : extents.add(added)) {
        for (std::uint64_t at = part.begin; at < part.end; ++at) given.flip(at);
      }
      ASSERT_EQ(given, expected);
      held |= given;
    }
  }
}

}  // namespace
}  // namespace tocsin::snapshot::files
