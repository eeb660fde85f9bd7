#include "recovery/shard_format.hpp"

#include <gtest/gtest.h>

#include "store/files.hpp"

namespace tocsin::recovery {
namespace {

Bytes encode(const BlockMap& blocks) {
  const ShardWriter writer(blocks);
  const Descriptor file = store::make_memory_file();
  store::append(file.get(), Bytes(writer.size(), std::byte{0xee}), "fill a buffer");
  writer.write_to(file.get());
  Bytes bytes(writer.size());
  EXPECT_TRUE(store::read_at(file.get(), 0, bytes, "read a shard"));
  return bytes;
}

TEST(ShardFormat, PagesOfZerosTakeNoRoomAndComeBackAsZeros) {
  Bytes sparse((8 << 20) + 5);
  for (const std::size_t offset : {4095, 4096, 3 << 20}) sparse[offset] = std::byte{7};
  Bytes dense(10'000, std::byte{3});
  const Bytes shard = encode({{-4, sparse}, {0, {}}, {9, dense}});
  EXPECT_LT(shard.size(), dense.size() + 3 * 4096 + 100);

  const auto blocks = decode_shard(shard).value();
  ASSERT_EQ(blocks.size(), 3);
  for (const auto& [id, expected] : {std::pair(-4, sparse), {0, {}}, {9, dense}}) {
    Bytes restored(blocks.at(id).size, std::byte{1});
    blocks.at(id).copy_to(restored.data());
    EXPECT_TRUE(restored == expected) << id;
  }
}

TEST(ShardFormat, TheSummaryJoinsConsecutiveIds) {
  const BlockMap blocks{{-1, {}}, {0, {}}, {1, {}}, {5, {}}};
  const auto summary = ShardWriter(blocks).summary();
  ASSERT_EQ(summary.size(), 2);
  EXPECT_EQ(BlockRange::fields(summary[0]), std::tuple(-1, 1));
  EXPECT_EQ(BlockRange::fields(summary[1]), std::tuple(5, 5));
}

TEST(ShardFormat, AShardOfAnyOtherLengthIsRefused) {
  Bytes block(100, std::byte{3});
  Bytes shard = encode({{1, block}, {2, block}});
  for (std::size_t size = 0; size < shard.size(); ++size) {
    EXPECT_FALSE(decode_shard(ByteView(shard).first(size)));
  }
  shard.emplace_back();
  EXPECT_FALSE(decode_shard(shard));
}

}  // namespace
}  // namespace tocsin::recovery
