#include "base/packing.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <random>

#include "base/checksum.hpp"

namespace tocsin {
namespace {

using Words = std::vector<std::uint64_t>;

constexpr std::size_t word_count = packed_block_size_max / sizeof(std::uint64_t);

Bytes pack(const Words& words) {
  const auto packer = std::make_unique<Packer>();
  const ByteView packed = packer->pack(std::as_bytes(std::span(words)));
  return {packed.begin(), packed.end()};
}

std::size_t round_trip(const Words& words) {
  const Bytes packed = pack(words);
  Words unpacked(words.size(), 1);
  EXPECT_TRUE(unpack(packed, std::as_writable_bytes(std::span(unpacked))));
  EXPECT_EQ(unpacked, words);
  return packed.size();
}

// Each word differs from an earlier one in some of a few bits, or not at all.
Words draw_block(std::mt19937_64& random) {
  Words words(512 * (1 + random() % 16));
  const std::size_t stride = 1 + random() % 9;
  const std::uint64_t same_in_eight = random() % 8;
  std::uint64_t bits = 0;
  for (std::size_t index = 0; index < words.size(); ++index) {
    if (index % 97 == 0) {
      bits = random() % 2 == 0 ? UINT64_MAX >> random() % 64 : random();
      bits &= random() % 2 == 0 ? UINT64_MAX : random();
    }
    words[index] = index < stride ? random() : words[index - stride];
    if (random() % 8 >= same_in_eight) words[index] ^= random() & bits;
  }
  return words;
}

TEST(Packing, ZerosTakeNoRoomAndRandomBitsNoMoreThanTheirOwn) {
  Words words(word_count);
  EXPECT_EQ(round_trip(words), 0);
  words.back() = 1;
  EXPECT_LT(round_trip(words), packed_block_size_max / 50);
  std::ranges::generate(words, std::mt19937_64());
  EXPECT_EQ(round_trip(words), packed_block_size_max);
}

TEST(Packing, ItFindsTheStrideOfVectors) {
  Words words(word_count);
  for (std::size_t index = 0; index < word_count; ++index) {
    const double scale = std::array{1.0, -1e9, 1e-9}[index % 3];
    words[index] = std::bit_cast<std::uint64_t>(scale) + index * index % 251;
  }
  EXPECT_LT(round_trip(words), packed_block_size_max / 4);
}

TEST(Packing, BlocksOfEveryWidthAndLengthComeBack) {
  std::mt19937_64 random(1);
  std::size_t packed_count = 0;
  for (int round = 0; round < 2000; ++round) {
    const Words words = draw_block(random);
    packed_count += round_trip(words) < std::span(words).size_bytes() ? 1 : 0;
  }
  EXPECT_GT(packed_count, 1000);
}

// A lent block is packed by the rank and again by the store, and any host may have to unpack it.
TEST(Packing, TheBytesAreTheSameOnEveryProcessor) {
  std::mt19937_64 random(2);
  RunningChecksum sum;
  for (int round = 0; round < 100; ++round) sum.add(pack(draw_block(random)));
  EXPECT_EQ(sum.value(), 3715775888328202011U);
}

TEST(Packing, ADamagedBlockStaysWithinItsBoundsAndAShortOneIsRefused) {
  std::mt19937_64 random(3);
  for (int round = 0; round < 2000; ++round) {
    Words words = draw_block(random);
    Bytes packed = pack(words);
    const std::span block = std::as_writable_bytes(std::span(words));
    if (packed.size() < 3 * packing_unit || packed.size() == block.size()) continue;
    EXPECT_FALSE(unpack(Bytes(packed.begin(), packed.end() - 2 * packing_unit), block));
    for (int count = 0; count < 20; ++count) packed[random() % packed.size()] = std::byte(random());
    std::ignore = unpack(packed, block);
    packed[0] = std::byte{5};
    EXPECT_FALSE(unpack(packed, block));
  }
}

}  // namespace
}  // namespace tocsin
