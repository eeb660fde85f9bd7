#pragma once

#include <cstdint>
#include <functional>
#include <tuple>
#include <vector>

#include "base/shard_checksum.hpp"

namespace tocsin::store {

// The checksum of each unit of a shard or a parity (base/shard_checksum.hpp), so that a block can
// be verified without reading the rest. Only the checksum of them all is sent to other nodes.
class BlockChecksums {
 public:
  static constexpr std::size_t unit = checksum_unit;

  BlockChecksums() = default;
  // For `size` bytes, none of which is recorded yet.
  explicit BlockChecksums(std::uint64_t size) : sums_((size + unit - 1) / unit) {}

  // Records `piece`, which is whole units or else the last. Returns false if they were recorded
  // before. Several threads may call it at once.
  bool record(std::uint64_t offset, ByteView piece);
  // For bytes that may be written again. Records the units that lie within `piece`, and forgets
  // those that it only overlaps. Several threads may call it at once.
  void overwrite(std::uint64_t offset, ByteView piece);
  // Takes the checksums that the writer of an image has left at its end, if they are intact.
  using ReadAt = std::function<bool(std::uint64_t offset, std::span<std::byte> bytes)>;
  void adopt_table(std::uint64_t size, const ReadAt& read_at);
  // Reads and records the units that are not recorded yet. False if one cannot be read.
  bool read_rest(std::uint64_t size, const ReadAt& read_at);
  // Records the units of `bytes` that are not recorded yet, and returns `whole()`.
  [[nodiscard]] std::uint64_t record_rest(ByteView bytes);
  [[nodiscard]] std::uint64_t record_all(ByteView bytes) {
    return (*this = BlockChecksums(bytes.size())).record_rest(bytes);
  }

  [[nodiscard]] bool empty() const { return sums_.empty(); }
  [[nodiscard]] bool is_complete() const;
  // The checksum of the unit that begins at `offset`, or 0 if that is not recorded.
  [[nodiscard]] std::uint64_t at(std::uint64_t offset) const {
    return offset % unit == 0 && offset / unit < sums_.size() ? sums_[offset / unit] : 0;
  }
  [[nodiscard]] std::uint64_t whole() const { return checksum(std::as_bytes(std::span(sums_))); }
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
  static auto fields(auto& self) { return std::tie(self.sums_); }

 private:
  std::vector<std::uint64_t> sums_;  // 0 for a unit that is not recorded.
};

}  // namespace tocsin::store
