#include "store/disk/part_format.hpp"

#include <gtest/gtest.h>

#include "base/copy_bytes.hpp"

namespace tocsin::store {
namespace {

// A part with one shard and one parity.
class PartFormatTest : public testing::Test {
 protected:
  PartFormatTest() {
    const Bytes shard(50, std::byte{1});
    const Bytes parity(30, std::byte{2});
    const Seat seat{{.id = {.stamp = 1, .version = flush_.version}, .node_count = 3},
                    node_,
                    {{.owner = node_, .shards = {{{flush_.version, 0}, 50, checksum(shard)}}}},
                    {{7, 30, checksum(parity)}}};
    part_ = encode_part_head(flush_, seat);
    part_.insert(part_.end(), shard.begin(), shard.end());
    part_.insert(part_.end(), parity.begin(), parity.end());
  }

  // Returns the number of pieces that were accepted.
  [[nodiscard]] std::size_t read(ByteView part, const Flush& flush, NodeId node) const {
    std::size_t pieces = 0;
    bool is_damaged = false;
    const auto read_at = [&](std::uint64_t offset, std::span<std::byte> bytes) {
      if (offset + bytes.size() > part.size()) throw Error("it is truncated");
      copy_bytes(part.subspan(offset, bytes.size()), bytes.data());
    };
    const auto seat = PartReader{
        read_at,
        buffers_,
        {},
        true,
        [](std::uint64_t) {},
        [&](const Shard&) { ++pieces; },
        [&](const std::string&) {
          is_damaged = true;
        }}.read(flush, node);
    pieces += seat ? seat->parity.size() : 0;
    EXPECT_EQ(is_damaged, pieces < 2);
    return pieces;
  }

  Flush flush_{{.stamp = 1000, .label = 1, .shard_count = 1}, 2000};
  NodeId node_{2};
  BufferPool buffers_;
  Bytes part_;
};

TEST_F(PartFormatTest, EveryFlippedBitIsNoticedAndCostsOnlyItsPiece) {
  ASSERT_EQ(read(part_, flush_, node_), 2);
  for (std::size_t bit = 0; bit < 8 * part_.size(); ++bit) {
    Bytes damaged = part_;
    damaged[bit / 8] ^= std::byte{1} << bit % 8;
    ASSERT_EQ(read(damaged, flush_, node_), bit / 8 < part_.size() - 80 ? 0 : 1) << bit;
  }
}

TEST_F(PartFormatTest, ADamagedPieceServesOnlyItsIntactUnits) {
  constexpr std::size_t unit = BlockChecksums::unit;
  const Bytes piece(3 * unit, std::byte{1});
  BlockChecksums units;
  const std::uint64_t sum = units.record_all(piece);
  const Seat written{{.id = {.stamp = 1, .version = flush_.version}, .node_count = 3},
                     node_,
                     {{.owner = node_, .shards = {{{flush_.version, 0}, piece.size(), sum}}}},
                     {{7, piece.size(), sum}}};
  part_ = encode_part_head(flush_, written, {units, units});
  for (const std::size_t damaged_unit : {1, 2}) {
    part_.insert(part_.end(), piece.begin(), piece.end());
    part_[part_.size() - piece.size() + damaged_unit * unit] ^= std::byte{4};
  }

  const auto read_at = [&](std::uint64_t offset, std::span<std::byte> bytes) {
    copy_bytes(ByteView(part_).subspan(offset, bytes.size()), bytes.data());
  };
  const auto on_shard = [](const Shard&) { ADD_FAILURE() << "the shard was taken for intact"; };
  const PartReader reader{read_at, buffers_, {}, true, [](auto) {}, on_shard, [](auto) {}};
  Holdings holdings(node_, {});
  holdings.add_loaded(reader.read(flush_, node_).value_or(Seat()));
  const auto serves = [&](Term::Kind kind, std::uint64_t offset, std::size_t size) {
    return holdings.read(written.layout.id, {node_, node_, kind, 7, offset}, size,
                         [](auto, auto) {});
  };
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(serves(Term::Kind::column, index * unit, unit), index != 1);
    EXPECT_EQ(serves(Term::Kind::parity, index * unit, unit), index != 2);
  }
  EXPECT_FALSE(serves(Term::Kind::column, unit - 1, 2));
}

// The head is what that release's `encode_part_head` gave for a coded layout with these pieces.
TEST_F(PartFormatTest, APartOfRelease02IsRead) {
  const std::vector<std::uint8_t> head{
      0x54, 0x4f, 0x43, 0x53, 0x49, 0x4e, 0x50, 0x33, 0x49, 0x00, 0x00, 0x00, 0x00, 0x00,
      0x00, 0x00, 0xbb, 0xe0, 0xb1, 0x9b, 0xc3, 0xf6, 0xfd, 0x7b, 0xe8, 0x07, 0x01, 0x01,
      0x00, 0xd0, 0x0f, 0x00, 0x01, 0xe8, 0x07, 0x01, 0x01, 0x00, 0x05, 0x01, 0x01, 0x01,
      0x01, 0x00, 0x01, 0x02, 0x01, 0x02, 0x01, 0x00, 0x00, 0x00, 0xff, 0xff, 0xff, 0xff,
      0xff, 0xff, 0xff, 0xff, 0xff, 0x01, 0x00, 0x00, 0x02, 0x01, 0xe8, 0x07, 0x01, 0x01,
      0x00, 0x00, 0x32, 0x9c, 0xdf, 0xb0, 0xb8, 0xc4, 0xe4, 0x8f, 0xdf, 0xc5, 0x01, 0x00,
      0x00, 0x01, 0x07, 0x1e, 0xef, 0xdd, 0x9b, 0xf7, 0xce, 0xb3, 0xb2, 0xaa, 0x0f};
  part_.erase(part_.begin(), part_.end() - 80);
  const ByteView bytes = std::as_bytes(std::span(head));
  part_.insert(part_.begin(), bytes.begin(), bytes.end());
  EXPECT_EQ(read(part_, flush_, node_), 2);
}

TEST_F(PartFormatTest, EveryTruncationIsNoticed) {
  for (std::size_t size = 0; size < part_.size(); ++size) {
    ASSERT_LT(read(ByteView(part_).first(size), flush_, node_), 2);
  }
}

TEST_F(PartFormatTest, APartOfAnotherFlushOrNodeIsRefused) {
  EXPECT_EQ(read(part_, {flush_.version, 2001}, node_), 0);
  EXPECT_EQ(read(part_, flush_, NodeId{1}), 0);
}

}  // namespace
}  // namespace tocsin::store
