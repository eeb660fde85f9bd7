#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "base/ids.hpp"
#include "protocol/checkpoints/shard_ranges.hpp"

namespace tocsin::checkpoints {

using ShardsByNode = std::map<NodeId, ShardRanges>;

// Assigns shards to nodes. Ranks are placed in equal consecutive blocks, so a directory is one or
// two runs whatever the job's size, plus a few for each block that has moved.
class Directory {
 public:
  Directory() = default;
  // No shard may be listed for two nodes.
  explicit Directory(const ShardsByNode& shards);

  [[nodiscard]] std::optional<NodeId> node_of(std::uint32_t number) const;
  [[nodiscard]] ShardRanges shards_of(NodeId node) const;
  [[nodiscard]] ShardsByNode by_node() const;
  // The most shards that any one node has. Its cost depends on the runs, and not on the nodes.
  [[nodiscard]] std::uint64_t most_on_one_node() const;
  // Whether it names only shards and nodes below these counts, each shard at most once.
  [[nodiscard]] bool is_within(std::uint32_t shard_count, std::size_t node_count) const;

  friend auto operator<=>(const Directory&, const Directory&) = default;
  static auto fields(auto& self) { return std::tie(self.runs_); }

 private:
  // Consecutive nodes, each of which has the next `shards_each` shards.
  struct Run {
    std::uint32_t first_shard = 0;
    std::uint32_t shards_each = 0;
    std::uint16_t first_node = 0;
    std::uint16_t node_count = 0;

    [[nodiscard]] std::uint64_t end() const {
      return first_shard + std::uint64_t{shards_each} * node_count;
    }
    [[nodiscard]] ShardRange range_at(std::uint32_t position) const {
      return {first_shard + position * shards_each, first_shard + (position + 1) * shards_each - 1};
    }
    friend auto operator<=>(const Run&, const Run&) = default;
    static auto fields(auto& self) {
      return std::tie(self.first_shard, self.shards_each, self.first_node, self.node_count);
    }
  };

  std::vector<Run> runs_;  // In the order of the shards.
};

}  // namespace tocsin::checkpoints
