// How a rank's protected blocks lie in its shard:
//
//   size of the index (8 bytes), index, the blocks without their pages of zeros
//
// The store has a checksum of the whole.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "base/wire.hpp"

namespace tocsin::recovery {

using BlockId = std::int64_t;
using BlockMap = std::map<BlockId, std::span<std::byte>>;

// Block ids from `first` to `last`, both included. A list of these is a shard's summary.
struct BlockRange {
  BlockId first = 0;
  BlockId last = 0;
  friend bool operator==(const BlockRange&, const BlockRange&) = default;
  static auto fields(auto& self) { return std::tie(self.first, self.last); }
};

// A block is a series of these.
struct Extent {
  std::uint64_t zeros = 0;   // Bytes that are left out.
  std::uint64_t stored = 0;  // Bytes that follow them.
  static auto fields(auto& self) { return std::tie(self.zeros, self.stored); }
};

struct IndexEntry {
  BlockId id = 0;
  std::vector<Extent> extents;
  static auto fields(auto& self) { return std::tie(self.id, self.extents); }
};

// The blocks must not change while it lives.
class ShardWriter {
 public:
  explicit ShardWriter(const BlockMap& blocks);

  [[nodiscard]] std::uint64_t size() const { return size_; }
  [[nodiscard]] std::vector<BlockRange> summary() const;
  // The file must have `size()` bytes already. Throws Error.
  void write_to(int file) const;

 private:
  const BlockMap& blocks_;
  std::vector<IndexEntry> index_;
  Bytes encoded_index_;
  std::uint64_t size_ = 0;
};

// Points into the bytes that it was decoded from.
struct SavedBlock {
  std::vector<Extent> extents;
  ByteView stored;
  std::uint64_t size = 0;

  void copy_to(std::byte* target) const;
};

using SavedBlocks = std::map<BlockId, SavedBlock>;

[[nodiscard]] std::optional<SavedBlocks> decode_shard(ByteView bytes);

}  // namespace tocsin::recovery
