// The format of one node's file in a flush:
//
//   format (8 bytes), size of the index (8), checksum of the index (8), index, shards, parity
//
// The index names the flush and the seat, and has a checksum of each shard and each parity, and of
// each of their units. So a part that is damaged, truncated or from another version is detected,
// and what is intact in it is used.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "store/memory/buffer_pool.hpp"
#include "store/memory/holdings.hpp"

namespace tocsin::store {

using FormatName = std::array<char, 8>;
// Fills the bytes from that offset of a file, or throws Error.
using ReadAt = std::function<void(std::uint64_t offset, std::span<std::byte> bytes)>;

// A delta (part_delta.hpp) begins as a part does. `read_index` throws Error.
inline constexpr std::uint64_t index_offset = 24;
[[nodiscard]] Bytes read_index(const ReadAt& read_at);

// Returns all that precedes the shards. `units` has the checksums of each shard, and then of each
// parity.
[[nodiscard]] Bytes encode_part_head(const Flush& flush, const Seat& seat,
                                     std::vector<BlockChecksums> units = {});

// Reads all of a part, in little memory. Throws Error if any of it is missing or damaged.
void verify_part(const ReadAt& read_at, const Flush& flush, NodeId node);

struct PartReader {
  ReadAt read_at;
  const BufferPool& buffers;
  ShardRanges skipped;  // Shards that the node has already.
  bool with_parity = false;
  std::function<void(std::uint64_t bytes)> on_size;  // How much is going to be read.
  std::function<void(Shard shard)> on_shard;
  std::function<void(std::string problem)> on_damage;

  // Returns the seat, or nothing if the index is damaged. If `with_parity`, the seat also has the
  // pieces that may be intact in part. Throws NoRoom.
  [[nodiscard]] std::optional<Seat> read(const Flush& flush, NodeId node) const;
};

}  // namespace tocsin::store
