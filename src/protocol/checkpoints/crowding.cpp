#include "protocol/checkpoints/crowding.hpp"

#include <algorithm>
#include <map>

#include "protocol/checkpoints/memory_coordinator.hpp"

namespace tocsin::checkpoints {
namespace {

// An image's buffer is reserved before its size is known.
constexpr std::uint64_t slack_per_shard = 1 << 20;

// A buffer that is used again may be larger than what it holds.
std::uint64_t own_copy(const Load& load) {
  return load.bytes + load.bytes / 128 + load.shards * slack_per_shard;
}

// The most nodes that a group can have, since it has only one of each machine. There are as many
// copies as ever.
std::size_t width_of(std::size_t node_count, const Machines& machines) {
  return std::max(node_count / machines.most_nodes_on_one(),
                  std::min(node_count, parity_count_max + 1));
}

// What a node holds of one version for the others.
std::uint64_t redundancy(const Load& load, std::size_t width,
                         std::size_t group_size = group_size_min) {
  const std::uint64_t column = load.others_bytes_max;
  if (width < coded_nodes_min || std::max(load.bytes, column) <= copied_bytes_max)
    return column * std::min(parity_count_max, width - 1);
  const std::size_t group_count = std::max<std::size_t>(width / group_size, 1);
  return column * parity_count_max / (width / group_count - parity_count_max);
}

}  // namespace

std::uint64_t room_for_one_copy(const Load& load, std::size_t node_count,
                                const Machines& machines) {
  return own_copy(load) + 2 * redundancy(load, width_of(node_count, machines), wide_group_size_min);
}

std::uint64_t room_for_two_copies(const Load& load, std::size_t node_count,
                                  const Machines& machines) {
  const std::uint64_t for_others = 2 * redundancy(load, width_of(node_count, machines));
  return 2 * own_copy(load) + for_others + for_others / 8;
}

// The version that is restored may also keep its redundancy from before the loss.
std::uint64_t room_needed(const Load& load, std::size_t node_count, const Machines& machines) {
  const std::uint64_t before =
      redundancy({.others_bytes_max = load.others_bytes_max}, width_of(node_count, machines) + 1);
  return room_for_two_copies(load, node_count, machines) + before + before / 8;
}

std::uint64_t room_in(const Layout& layout, const Load& load, const Watermarks& watermarks) {
  const std::size_t lane_count = layout.is_coded ? layout.ring_size_min() - parity_count_max : 1;
  return (watermarks.is_short_of_memory ? 1 : 2) * own_copy(load) +
         2 * load.others_bytes_max * parity_count_max / lane_count;
}

std::uint64_t room_after_departure(const Load& load, std::size_t node_count,
                                   const Watermarks& watermarks) {
  const Machines& machines = watermarks.encoding.machines;
  return watermarks.is_short_of_memory ? room_for_one_copy(load, node_count, machines)
                                       : room_needed(load, node_count, machines);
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
        room->bytes < room_after_departure(
                          {load + heirs_load, shards[node] + shards[heir], loads.back().first},
                          loads.size() - 1, step.watermarks)) {
      indispensable.push_back(node);
    }
  }
  return indispensable;
}

}  // namespace tocsin::checkpoints
