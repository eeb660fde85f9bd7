#include "base/checksum.hpp"

#include <cpuid.h>
#include <gtest/gtest.h>

#include <random>

#include "base/shard_checksum.hpp"
#include "base/stream_input.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tocsin {
namespace {

// While they are in use, each SSE instruction of the program's has to preserve them.
TEST(Checksum, LeavesTheUpperHalvesOfTheVectorRegistersUnused) {
  std::array<unsigned, 4> words{};
  __cpuid_count(0xd, 1, words[0], words[1], words[2], words[3]);
  if ((words[0] & 4) == 0)
    GTEST_SKIP() << "this processor does not tell which registers are in use";
  const auto are_in_use = [] {
    constexpr unsigned upper_halves = 1 << 2 | 1 << 6;
    unsigned state = 0;
    asm volatile("xgetbv" : "=a"(state) : "c"(1) : "edx", "memory");
    return (state & upper_halves) != 0;
  };
  const Bytes bytes(4096);
  std::ignore = checksum(bytes);
  const bool after_checksum = are_in_use();
  std::ignore = wide_hash(bytes, 1);
  const bool after_wide_hash = are_in_use();
  EXPECT_FALSE(after_checksum);
  EXPECT_FALSE(after_wide_hash);
}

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
