#include "recovery/placement.hpp"

#include <algorithm>
#include <map>

namespace tocsin::recovery {

std::vector<NodeId> place_replacements(std::span<const ProcessId> dead,
                                       std::span<const ProcessId> alive,
                                       const std::vector<bool>& usable) {
  std::map<NodeId, std::size_t> loads;
  for (std::size_t index = 0; index < usable.size(); ++index) {
    if (usable[index]) loads[node_at(index)] = 0;
  }
  for (const auto processes : {dead, alive}) {
    for (const ProcessId process : processes) {
      if (loads.contains(process.node)) ++loads[process.node];
    }
  }

  std::map<NodeId, NodeId> successors;
  std::vector<NodeId> nodes;
  for (const ProcessId process : dead) {
    if (loads.contains(process.node)) {
      nodes.push_back(process.node);
      continue;
    }
    const auto& [emptiest, load] =
        *std::ranges::min_element(loads, {}, [](const auto& entry) { return entry.second; });
    if (load == 0) successors.try_emplace(process.node, emptiest);
    const auto successor = successors.find(process.node);
    nodes.push_back(successor != successors.end() ? successor->second : emptiest);
    ++loads[nodes.back()];
  }
  return nodes;
}

}  // namespace tocsin::recovery
