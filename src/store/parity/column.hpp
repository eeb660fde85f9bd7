// The geometry of columns and lanes, which protocol/checkpoints/layout.hpp introduces.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "store/memory/shard.hpp"

namespace tocsin::store {

// The unit of striping and of transfer. It stays in the cache between a socket and the arithmetic.
inline constexpr std::uint64_t block_size = 256 << 10;

[[nodiscard]] inline std::size_t block_count(std::uint64_t size) {
  return size / block_size + (size % block_size != 0 ? 1 : 0);
}

// The shards of one column, in order. Every node that holds parity of the column keeps a copy.
struct Manifest {
  DecisionId layout;
  NodeId owner{};
  std::vector<ShardInfo> shards;

  [[nodiscard]] std::uint64_t column_size() const {
    std::uint64_t size = 0;
    for (const ShardInfo& shard : shards) size += shard.size;
    return size;
  }
  static auto fields(auto& self) { return std::tie(self.layout, self.owner, self.shards); }
};

// Which blocks of a column differ from the same node's column in an older layout.
struct ColumnChanges {
  DecisionId base;                  // That layout. Empty if there is none to compare with.
  std::vector<std::uint8_t> flags;  // For each block of the longer of the two: 1 if it differs.

  [[nodiscard]] bool has_changed(std::uint64_t offset) const {
    return offset / block_size < flags.size() && flags[offset / block_size] != 0;
  }
  static auto fields(auto& self) { return std::tie(self.base, self.flags); }
};

[[nodiscard]] inline std::uint64_t lane_size(const Lane& lane, std::uint64_t column_size) {
  const std::uint64_t round = lane.count * block_size;
  const std::uint64_t rest = column_size % round;
  return column_size / round * block_size +
         std::min(block_size, rest - std::min(rest, lane.index * block_size));
}

[[nodiscard]] inline std::uint64_t offset_in_column(const Lane& lane, std::uint64_t lane_offset) {
  return (lane_offset / block_size * lane.count + lane.index) * block_size +
         lane_offset % block_size;
}

struct LanePosition {
  std::size_t lane = 0;
  std::uint64_t offset = 0;
};

[[nodiscard]] inline LanePosition position_in_lanes(std::size_t lane_count,
                                                    std::uint64_t column_offset) {
  const std::uint64_t block = column_offset / block_size;
  return {block % lane_count, block / lane_count * block_size + column_offset % block_size};
}

}  // namespace tocsin::store
