#include "protocol/checkpoints/crowding.hpp"

#include <algorithm>
#include <map>

#include "protocol/checkpoints/memory_coordinator.hpp"

namespace tocsin::checkpoints {
namespace {

// For two versions, on a node whose column is `own`, when no other's is larger than `other`.
std::uint64_t room_needed(std::uint64_t own, std::uint64_t other, std::size_t node_count) {
  if (node_count < coded_nodes_min || std::max(own, other) <= copied_bytes_max) {
    return 2 * (own + other * std::min(parity_count_max, node_count - 1));
  }
  const std::size_t lanes = std::min(node_count, group_size_min) - parity_count_max;
  return 2 * (own + other * parity_count_max / lanes);
}

}  // namespace

std::vector<NodeId> find_indispensable(const RootStep& step, const Version& version) {
  if (step.job.rooms.empty() || step.view.live().size() < 2) return {};
  std::map<NodeId, std::uint64_t> bytes;
  for (const Holding& holding : step.job.held) {
    if (holding.version == version) bytes[holding.node] = holding.bytes;
  }
  std::vector<std::pair<std::uint64_t, NodeId>> loads;
  for (const NodeId node : step.view.live()) loads.emplace_back(bytes[node], node);
  std::ranges::sort(loads);

  std::vector<NodeId> indispensable;
  for (const auto& [load, node] : loads) {
    const auto& [heirs_load, heir] = loads[node == loads[0].second ? 1 : 0];
    const auto room = std::ranges::find(step.job.rooms, heir, &Room::node);
    if (room != step.job.rooms.end() &&
        room->bytes < room_needed(load + heirs_load, loads.back().first, loads.size() - 1)) {
      indispensable.push_back(node);
    }
  }
  return indispensable;
}

}  // namespace tocsin::checkpoints
