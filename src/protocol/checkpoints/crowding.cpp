#include "protocol/checkpoints/crowding.hpp"

#include <algorithm>
#include <map>

#include "protocol/checkpoints/memory_coordinator.hpp"

namespace tocsin::checkpoints {
namespace {

// An image's buffer is reserved before its size is known.
constexpr std::uint64_t slack_per_shard = 1 << 20;

// What a node holds of one version for the others, when no column is larger than `column`.
std::uint64_t redundancy(std::uint64_t column, bool is_small, std::size_t node_count) {
  if (node_count < coded_nodes_min || is_small)
    return column * std::min(parity_count_max, node_count - 1);
  return column * parity_count_max / (std::min(node_count, group_size_min) - parity_count_max);
}

}  // namespace

// The version that is restored may also keep its redundancy from before.
std::uint64_t room_needed(const Load& load, std::size_t node_count, const Machines& machines) {
  const auto [own, own_shards, other, own_before] = load;
  // A group has only one node of each machine, but there are as many copies as ever.
  const std::size_t width = std::max(node_count / machines.most_nodes_on_one(),
                                     std::min(node_count, parity_count_max + 1));
  const std::uint64_t after = redundancy(other, std::max(own, other) <= copied_bytes_max, width);
  const std::uint64_t for_others =
      2 * after + redundancy(other, other <= copied_bytes_max, width + 1);
  // A buffer that is used again may be larger than what it holds.
  return 2 * (own + own / 128 + own_shards * slack_per_shard) + for_others + for_others / 8;
}

std::vector<NodeId> find_indispensable(const RootStep& step, const Version& version) {
  if (step.job.rooms.empty() || step.view.live().size() < 2) return {};
  std::map<NodeId, std::uint64_t> bytes;
  std::map<NodeId, std::uint64_t> shards;
  for (const Holding& holding : step.job.held) {
    if (holding.version != version) continue;
    bytes[holding.node] = holding.bytes;
    shards[holding.node] = count_of(holding.shards);
  }
  std::vector<std::pair<std::uint64_t, NodeId>> loads;
  for (const NodeId node : step.view.live()) loads.emplace_back(bytes[node], node);
  std::ranges::sort(loads);

  std::vector<NodeId> indispensable;
  for (const auto& [load, node] : loads) {
    const auto& [heirs_load, heir] = loads[node == loads[0].second ? 1 : 0];
    const auto room = std::ranges::find(step.job.rooms, heir, &Room::node);
    if (room != step.job.rooms.end() &&
        room->bytes <
            room_needed({load + heirs_load, shards[node] + shards[heir], loads.back().first},
                        loads.size() - 1, step.watermarks.encoding.machines)) {
      indispensable.push_back(node);
    }
  }
  return indispensable;
}

}  // namespace tocsin::checkpoints
