#include "protocol/broadcast_tree.hpp"

#include <cstdint>

namespace tocsin::protocol {

void BroadcastTree::rebuild(const Overlay& overlay) {
  neighbors_.assign(overlay.neighbors().begin(), overlay.neighbors().end());
  map_ = overlay.place_count() <= node_count_max ? overlay.map() : Overlay::Map{};
  origin_ = self_;
  tree_neighbors_ = neighbors_;
}

std::span<const NodeId> BroadcastTree::tree_neighbors(NodeId origin) {
  if (origin == origin_) return tree_neighbors_;
  if (map_.neighbors.empty()) return neighbors_;
  origin_ = origin;
  tree_neighbors_.clear();

  const std::size_t node_count = map_.neighbors.size() / map_.degree;
  std::vector<std::uint8_t> reached(node_count);
  std::vector<NodeId> queue{origin};
  queue.reserve(node_count);
  reached[index_of(origin)] = 1;
  for (std::size_t next = 0; next < queue.size() && queue.size() < node_count; ++next) {
    const NodeId parent = queue[next];
    for (const NodeId node : map_.neighbors_of(parent)) {
      if (reached[index_of(node)] != 0) continue;
      reached[index_of(node)] = 1;
      queue.push_back(node);
      if (parent == self_) tree_neighbors_.push_back(node);
      if (node == self_) tree_neighbors_.push_back(parent);
    }
    if (parent == self_) break;
  }
  return tree_neighbors_;
}

}  // namespace tocsin::protocol
