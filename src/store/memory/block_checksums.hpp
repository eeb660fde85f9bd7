#pragma once

#include <cstdint>
#include <vector>

#include "base/wire.hpp"

namespace tocsin::store {

// A checksum for each 64 KiB of a shard or a parity, so that a block can be verified without
// reading the rest. They are kept only in memory.
class BlockChecksums {
 public:
  static constexpr std::size_t unit = 64 << 10;

  BlockChecksums() = default;
  // For `size` bytes, none of which is recorded yet.
  explicit BlockChecksums(std::uint64_t size) : sums_((size + unit - 1) / unit) {}

  // Records `piece`, which is whole units or else the last. Returns false if they were recorded
  // before. Several threads may call it at once.
  bool record(std::uint64_t offset, ByteView piece);
  // Records all of `bytes`, and returns their checksum as a whole, in one pass over memory.
  [[nodiscard]] std::uint64_t record_all(ByteView bytes);

  [[nodiscard]] bool empty() const { return sums_.empty(); }
  [[nodiscard]] bool is_complete() const;
  // Whether `piece`, which is whole units or else the last, is what was recorded at `offset`.
  [[nodiscard]] bool matches(std::uint64_t offset, ByteView piece) const;
  // Whether `piece`, which lies in `whole`, is recorded and still has those bytes.
  [[nodiscard]] bool verify(ByteView whole, ByteView piece) const;
  // One checksum for a piece at any `offset`: that of the checksums of its parts in each unit. So a
  // sender can have it from the recorded ones, and read at most the two ends of the piece.
  [[nodiscard]] std::uint64_t combined(std::uint64_t offset, ByteView piece) const;
  [[nodiscard]] static std::uint64_t compute_combined(std::uint64_t offset, ByteView piece) {
    return BlockChecksums().combined(offset, piece);
  }
  // The start and the end of the units that cover a piece of `total` bytes.
  [[nodiscard]] static std::pair<std::uint64_t, std::uint64_t> units_around(std::uint64_t offset,
                                                                            std::size_t size,
                                                                            std::uint64_t total);

 private:
  std::vector<std::uint64_t> sums_;  // 0 for a unit that is not recorded.
};

}  // namespace tocsin::store
