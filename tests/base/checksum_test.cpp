#include "base/checksum.hpp"

#include <gtest/gtest.h>

#include <random>

#include "base/stream_input.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tocsin {
namespace {

// Nodes with different processors must agree.
TEST(Checksum, IsThatOfTheBaselineInstructionsHoweverTheBytesAreSplit) {
  std::mt19937 random(1);
  Bytes noise(70'000);
  for (std::byte& byte : noise) byte = static_cast<std::byte>(random());

  RunningChecksum running;
  for (std::size_t size = 0; size < 60'000; size += 1 + size / 16) {
    ByteView bytes = ByteView(noise).subspan(random() % 64, size);
    const std::uint64_t expected = XXH3_64bits(bytes.data(), size);
    EXPECT_EQ(checksum(bytes), expected) << size;
    while (!bytes.empty()) running.add(take_front(bytes, 1 + random() % size));
    EXPECT_EQ(running.finish(), expected) << size;
  }
}

}  // namespace
}  // namespace tocsin
