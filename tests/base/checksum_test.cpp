#include "base/checksum.hpp"

#include <gtest/gtest.h>

#include <random>

#include "base/shard_checksum.hpp"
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

// Stored parts depend on this definition.
TEST(ShardChecksum, IsThatOfItsUnitsInOrderHoweverTheBytesAreSplit) {
  std::mt19937 random(1);
  Bytes noise(3 * 65536 + 1);
  for (std::byte& byte : noise) byte = static_cast<std::byte>(random());

  RunningShardChecksum running;
  for (const std::size_t size : {0, 1, 300, 65535, 65536, 65537, 2 * 65536, 3 * 65536 + 1}) {
    std::vector<std::uint64_t> sums;
    for (std::size_t at = 0; at < size; at += 65536)
      sums.push_back(XXH3_64bits(&noise[at], std::min<std::size_t>(65536, size - at)) | 1);
    const std::uint64_t expected = XXH3_64bits(sums.data(), 8 * sums.size());
    for (const std::size_t piece_max : {100, 70'000, 200'000}) {
      for (ByteView bytes = ByteView(noise).first(size); !bytes.empty();)
        running.add(take_front(bytes, 1 + random() % piece_max));
      EXPECT_EQ(running.finish(), expected) << size;
    }
    const ByteView shard = ByteView(noise).first(size);
    EXPECT_TRUE(has_shard_checksum(shard, expected));
    EXPECT_TRUE(has_shard_checksum(shard, checksum(shard))) << "as release 0.3 stored it";
    EXPECT_FALSE(has_shard_checksum(shard, expected ^ 1));
  }
}

}  // namespace
}  // namespace tocsin
