#include "protocol/checkpoints/machines.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

namespace tocsin::checkpoints {

Machines::Machines(std::vector<Location> locations) {
  std::ranges::sort(locations, {}, &Location::node);
  for (const auto key : {&Location::kernel, &Location::address}) {
    std::map<std::uint64_t, NodeId> numbers;
    ShardsByNode nodes;
    for (const Location& location : locations) {
      const NodeId number = numbers.emplace(location.*key, node_at(numbers.size())).first->second;
      const auto index = static_cast<std::uint32_t>(index_of(location.node));
      append(nodes[number], {index, index});
    }
    if (nodes.size() < 2) continue;
    if (nodes.size() < locations.size()) nodes_ = Directory(nodes);
    return;
  }
}

std::size_t Machines::of(NodeId node) const {
  const std::optional<NodeId> machine = nodes_.node_of(index_of(node));
  return machine ? index_of(*machine) : UINT16_MAX + index_of(node);
}

std::size_t Machines::count_among(const std::vector<NodeId>& nodes) const {
  std::set<std::size_t> machines;
  for (const NodeId node : nodes) machines.insert(of(node));
  return machines.size();
}

std::size_t Machines::most_nodes_on_one() const {
  std::size_t most = 1;
  for (const auto& [machine, nodes] : nodes_.by_node()) most = std::max(most, count_of(nodes));
  return most;
}

}  // namespace tocsin::checkpoints
