#include "protocol/overlay.hpp"

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/error.hpp"

namespace tocsin::protocol {
namespace {

// Eight at 512 nodes, and one more with each doubling. Small jobs get more than a flood needs,
// because a node's neighbors are also the witnesses of its death.
std::size_t ring_count(const Settings& settings) {
  constexpr std::size_t rings_min = 5;
  const std::size_t doublings = std::bit_width(settings.node_count - 1);
  const std::size_t rings = std::max(doublings, rings_min + 1) - 1;
  return std::clamp<std::size_t>(settings.degree_limit.value_or(2 * rings) / 2, 1, rings);
}

}  // namespace

Overlay::Overlay(const Settings& settings)
    : self_(settings.self),
      present_(settings.node_count, true),
      present_count_(settings.node_count) {
  for (std::uint64_t ring = 0; ring < ring_count(settings); ++ring) {
    rings_.emplace_back(settings.node_count,
                        static_cast<std::uint64_t>(settings.job) + (ring << 32));
  }
  neighbors_ = neighbors_of(self_);
}

void Overlay::remove(std::span<const NodeId> nodes) {
  for (const NodeId node : nodes) present_[index_of(node)] = false;
  present_count_ -= nodes.size();
  neighbors_ = contains(self_) ? neighbors_of(self_) : std::vector<NodeId>{};
}

std::vector<NodeId> Overlay::neighbors_of(NodeId node) const {
  TOCSIN_ASSERT(contains(node));
  std::vector<NodeId> neighbors;
  if (present_count_ - 1 <= 2 * rings_.size()) {
    for (std::size_t index = 0; index < present_.size(); ++index) {
      if (present_[index] && node_at(index) != node) neighbors.push_back(node_at(index));
    }
    return neighbors;
  }
  for (const Shuffle& ring : rings_) {
    neighbors.push_back(next_on(ring, node, 1));
    neighbors.push_back(next_on(ring, node, present_.size() - 1));
  }
  std::ranges::sort(neighbors);
  neighbors.erase(std::ranges::unique(neighbors).begin(), neighbors.end());
  return neighbors;
}

NodeId Overlay::next_on(const Shuffle& ring, NodeId node, std::size_t step) const {
  for (std::size_t place = ring.forward(index_of(node));;) {
    place = (place + step) % present_.size();
    const NodeId occupant = node_at(ring.backward(place));
    if (contains(occupant)) return occupant;
  }
}

}  // namespace tocsin::protocol
