#include "protocol/overlay.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace tocsin::protocol {

Overlay::Overlay(const Settings& settings)
    : self_(settings.self),
      places_(settings.node_count, static_cast<std::uint64_t>(settings.job)),
      present_(settings.node_count, true) {
  for (std::size_t stride = 1; stride < settings.node_count; stride *= 2) {
    strides_.push_back(stride);
    if (settings.degree_limit && 2 * (strides_.size() + 1) > *settings.degree_limit) break;
  }
  neighbors_ = neighbors_of(self_);
}

void Overlay::remove(std::span<const NodeId> nodes) {
  for (const NodeId node : nodes) present_[index_of(node)] = false;
  neighbors_ = contains(self_) ? neighbors_of(self_) : std::vector<NodeId>{};
}

std::vector<NodeId> Overlay::neighbors_of(NodeId node) const {
  TOCSIN_ASSERT(contains(node));
  const std::size_t size = present_.size();
  // Two laps ahead, so that walking backwards never passes zero.
  const std::size_t home = places_.forward(index_of(node)) + 2 * size;

  // Links aimed at the empty places just before this node end here too.
  std::size_t first_served = home;
  while (!contains(occupant(first_served - 1))) --first_served;

  std::vector<NodeId> neighbors;
  for (const std::size_t stride : strides_) {
    std::size_t target = home + stride;
    while (!contains(occupant(target))) ++target;
    neighbors.push_back(occupant(target));
    for (std::size_t served = first_served; served <= home; ++served) {
      const NodeId source = occupant(served - stride);
      if (contains(source)) neighbors.push_back(source);
    }
  }
  std::erase(neighbors, node);
  std::ranges::sort(neighbors);
  neighbors.erase(std::ranges::unique(neighbors).begin(), neighbors.end());
  return neighbors;
}

NodeId Overlay::occupant(std::size_t place) const {
  return node_at(places_.backward(place % present_.size()));
}

}  // namespace tocsin::protocol
