#include "protocol/checkpoints/racks.hpp"

#include <algorithm>
#include <map>

namespace tocsin::checkpoints {

Racks::Racks(std::vector<Location> locations, const std::vector<NodeId>& nodes) {
  std::erase_if(locations, [&](const Location& each) {
    return each.rack == 0 || !std::ranges::binary_search(nodes, each.node);
  });
  std::ranges::sort(locations, {}, &Location::node);
  std::map<std::uint64_t, std::size_t> sizes;
  for (const Location& location : locations) ++sizes[location.rack];

  std::map<std::uint64_t, NodeId> numbers;
  ShardsByNode members;
  for (const Location& location : locations) {
    if (2 * sizes[location.rack] > nodes.size()) continue;
    const NodeId number = numbers.emplace(location.rack, node_at(numbers.size())).first->second;
    const auto index = static_cast<std::uint32_t>(index_of(location.node));
    append(members[number], {index, index});
  }
  nodes_ = Directory(members);
}

std::optional<std::size_t> Racks::of(NodeId node) const {
  const std::optional<NodeId> rack = nodes_.node_of(index_of(node));
  return rack ? std::optional<std::size_t>(index_of(*rack)) : std::nullopt;
}

}  // namespace tocsin::checkpoints
