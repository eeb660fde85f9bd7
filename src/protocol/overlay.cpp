#include "protocol/overlay.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace tocsin::protocol {

Overlay::Overlay(const Settings& settings)
    : self_(settings.self), present_(settings.node_count, true) {
  const std::size_t size = settings.node_count;
  const auto key = static_cast<std::uint64_t>(settings.job);
  const auto add_strides = [&](std::size_t factor, std::size_t step) {
    for (std::size_t stride = 1; stride < size; stride = stride * factor + step) {
      rings_.push_back({Shuffle(size, key), stride});
    }
  };
  switch (settings.overlay_shape) {
    case OverlayShape::binomial:
      add_strides(2, 0);
      break;
    case OverlayShape::base_four:
      add_strides(4, 0);
      break;
    case OverlayShape::complete:
      add_strides(1, 1);
      break;
    case OverlayShape::rings:
      for (std::uint64_t ring = 0; ring < settings.degree_limit.value_or(16) / 2; ++ring) {
        rings_.push_back({Shuffle(size, key + (ring << 32))});
      }
  }
  while (settings.degree_limit && 2 * rings_.size() > *settings.degree_limit) rings_.pop_back();
  neighbors_ = neighbors_of(self_);
}

void Overlay::remove(std::span<const NodeId> nodes) {
  for (const NodeId node : nodes) present_[index_of(node)] = false;
  neighbors_ = contains(self_) ? neighbors_of(self_) : std::vector<NodeId>{};
}

std::vector<NodeId> Overlay::neighbors_of(NodeId node) const {
  TOCSIN_ASSERT(contains(node));
  std::vector<NodeId> neighbors;
  for (const Ring& ring : rings_) add_neighbors(ring, node, neighbors);
  std::erase(neighbors, node);
  std::ranges::sort(neighbors);
  neighbors.erase(std::ranges::unique(neighbors).begin(), neighbors.end());
  return neighbors;
}

void Overlay::add_neighbors(const Ring& ring, NodeId node, std::vector<NodeId>& neighbors) const {
  const std::size_t size = present_.size();
  const auto occupant = [&](std::size_t place) {
    return node_at(ring.places.backward(place % size));
  };
  // Two laps ahead, so that walking backwards never passes zero.
  const std::size_t home = ring.places.forward(index_of(node)) + 2 * size;

  std::size_t target = home + ring.stride;
  while (!contains(occupant(target))) ++target;
  neighbors.push_back(occupant(target));

  // Links aimed at the empty places just before this node end here too.
  std::size_t served = home;
  do {
    const NodeId source = occupant(served - ring.stride);
    if (contains(source)) neighbors.push_back(source);
  } while (!contains(occupant(--served)));
}

}  // namespace tocsin::protocol
