#include "protocol/checkpoints/directory.hpp"

#include <algorithm>
#include <utility>

namespace tocsin::checkpoints {

Directory::Directory(const ShardsByNode& shards) {
  std::vector<std::pair<ShardRange, NodeId>> ranges;
  for (const auto& [node, own] : shards) {
    for (const ShardRange range : own) ranges.emplace_back(range, node);
  }
  std::ranges::sort(ranges);
  for (const auto& [range, node] : ranges) {
    const Run next{range.first, range.last - range.first + 1, static_cast<std::uint16_t>(node), 1};
    Run* last = runs_.empty() ? nullptr : &runs_.back();
    if (last != nullptr && last->end() == next.first_shard &&
        last->shards_each == next.shards_each &&
        last->first_node + last->node_count == next.first_node) {
      ++last->node_count;
    } else {
      runs_.push_back(next);
    }
  }
}

std::optional<NodeId> Directory::node_of(std::uint32_t number) const {
  const auto run = std::ranges::upper_bound(runs_, std::uint64_t{number}, {}, &Run::end);
  if (run == runs_.end() || number < run->first_shard) return std::nullopt;
  return node_at(run->first_node + (number - run->first_shard) / run->shards_each);
}

ShardRanges Directory::shards_of(NodeId node) const {
  ShardRanges shards;
  for (const Run& run : runs_) {
    const std::size_t position = index_of(node) - run.first_node;
    if (position < run.node_count) append(shards, run.range_at(position));
  }
  return shards;
}

ShardsByNode Directory::by_node() const {
  ShardsByNode shards;
  for (const Run& run : runs_) {
    for (std::uint32_t position = 0; position < run.node_count; ++position) {
      append(shards[node_at(run.first_node + position)], run.range_at(position));
    }
  }
  return shards;
}

std::uint64_t Directory::most_on_one_node() const {
  std::map<std::size_t, std::int64_t> steps;  // By node: how many more it has than the one before.
  for (const Run& run : runs_) {
    steps[run.first_node] += run.shards_each;
    steps[std::size_t{run.first_node} + run.node_count] -= run.shards_each;
  }
  std::int64_t count = 0;
  std::int64_t most = 0;
  for (const auto& [node, step] : steps) most = std::max(most, count += step);
  return most;
}

bool Directory::is_within(std::uint32_t shard_count, std::size_t node_count) const {
  std::uint64_t end = 0;
  return std::ranges::all_of(runs_, [&](const Run& run) {
    return run.first_shard >= std::exchange(end, run.end()) && run.first_shard < end &&
           end <= shard_count && std::size_t{run.first_node} + run.node_count <= node_count;
  });
}

}  // namespace tocsin::checkpoints
