#include "protocol/shortcuts.hpp"

#include <cstdint>

namespace tocsin::protocol {

void Shortcuts::redraw(const Overlay& overlay) {
  neighbors_.assign(overlay.neighbors().begin(), overlay.neighbors().end());
  if (overlay.node_count() <= node_count_max) map_ = overlay.map();
  origin_ = self_;
  relatives_ = neighbors_;
}

std::span<const NodeId> Shortcuts::relatives(NodeId origin) {
  if (origin == origin_) return relatives_;
  if (map_.neighbors.empty()) return neighbors_;
  origin_ = origin;
  relatives_.clear();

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
      if (parent == self_) relatives_.push_back(node);
      if (node == self_) relatives_.push_back(parent);
    }
    if (parent == self_) break;
  }
  return relatives_;
}

}  // namespace tocsin::protocol
