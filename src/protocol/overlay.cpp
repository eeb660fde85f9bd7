#include "protocol/overlay.hpp"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <iterator>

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

Overlay::Overlay(const Settings& settings, std::span<const ViewChange> history)
    : self_(settings.self),
      job_(settings.job),
      place_count_(settings.node_count),
      present_(settings.node_count, true),
      present_count_(settings.node_count) {
  draw_rings(ring_count(settings));
  if (contains(self_)) neighbors_ = neighbors_of(self_);
  for (const ViewChange& change : history) apply(change);
}

void Overlay::draw_rings(std::size_t count) {
  rings_.clear();
  for (std::uint64_t ring = 0; ring < count; ++ring)
    rings_.emplace_back(place_count_, static_cast<std::uint64_t>(job_) + (ring << 32));
}

// Evictions come first, so that a node which replaces another needs no new place.
void Overlay::apply(const ViewChange& change) {
  std::vector<NodeId> evicted(change.evictions.size());
  std::ranges::transform(change.evictions, evicted.begin(), &Eviction::node);
  remove(evicted);
  for (const Admission& admission : change.admissions) add(admission.node);
  if (!change.admissions.empty() && contains(self_)) neighbors_ = neighbors_of(self_);
}

void Overlay::add(NodeId node) {
  TOCSIN_ASSERT(index_of(node) == present_.size());
  std::size_t place = 0;
  while (place < place_count_ && contains(node_in(place))) ++place;
  if (place == place_count_) {
    ++place_count_;
    draw_rings(rings_.size());
  } else {
    place_by_newcomer_.erase(node_in(place));
  }
  newcomer_by_place_[place] = node;
  place_by_newcomer_[node] = place;
  present_.push_back(true);
  ++present_count_;
}

NodeId Overlay::node_in(std::size_t place) const {
  const auto found = newcomer_by_place_.find(place);
  return found != newcomer_by_place_.end() ? found->second : node_at(place);
}

std::size_t Overlay::place_of(NodeId node) const {
  const auto found = place_by_newcomer_.find(node);
  return found != place_by_newcomer_.end() ? found->second : index_of(node);
}

void Overlay::remove(std::span<const NodeId> nodes) {
  for (const NodeId node : nodes) present_[index_of(node)] = false;
  present_count_ -= nodes.size();
  while (lowest_ < present_.size() && !present_[lowest_]) ++lowest_;
  neighbors_ = contains(self_) ? neighbors_of(self_) : std::vector<NodeId>{};
}

std::vector<NodeId> Overlay::neighbors_of(NodeId node) const {
  TOCSIN_ASSERT(contains(node));
  std::vector<NodeId> neighbors;
  if (is_complete()) {
    for (std::size_t index = 0; index < present_.size(); ++index) {
      if (present_[index] && node_at(index) != node) neighbors.push_back(node_at(index));
    }
    return neighbors;
  }
  for (const Permutation& ring : rings_) {
    neighbors.push_back(next_on(ring, node, 1));
    neighbors.push_back(next_on(ring, node, place_count_ - 1));
  }
  std::ranges::sort(neighbors);
  neighbors.erase(std::ranges::unique(neighbors).begin(), neighbors.end());
  return neighbors;
}

std::vector<NodeId> Overlay::neighbors_beyond(std::span<const NodeId> suspects) const {
  constexpr int distance_max = 2;
  std::vector<NodeId> beyond;
  if (is_complete()) return beyond;
  for (const Permutation& ring : rings_) {
    for (const std::size_t step : {std::size_t{1}, place_count_ - 1}) {
      NodeId node = next_on(ring, self_, step);
      for (int position = 0; position < distance_max && std::ranges::binary_search(suspects, node);
           ++position) {
        node = next_on(ring, node, step);
        if (node != self_ && !std::ranges::binary_search(neighbors_, node)) beyond.push_back(node);
      }
    }
  }
  std::ranges::sort(beyond);
  beyond.erase(std::ranges::unique(beyond).begin(), beyond.end());
  return beyond;
}

Overlay::Map Overlay::map() const {
  Map map{.degree = 2 * rings_.size()};
  map.neighbors.reserve(node_count() * map.degree);
  for (std::size_t index = 0; index < node_count(); ++index) {
    const NodeId node = node_at(index);
    if (is_complete() && contains(node)) {
      std::ranges::copy(neighbors_of(node), std::back_inserter(map.neighbors));
    }
    map.neighbors.resize((index + 1) * map.degree, node);
  }
  if (is_complete()) return map;

  std::vector<NodeId> by_place(place_count_);
  for (std::size_t place = 0; place < place_count_; ++place) by_place[place] = node_at(place);
  for (const auto& [place, newcomer] : newcomer_by_place_) by_place[place] = newcomer;
  // Walking each ring once costs a quarter of calling `neighbors_of` for every node.
  for (std::size_t ring = 0; ring < rings_.size(); ++ring) {
    std::vector<NodeId> order;
    for (std::size_t position = 0; position < place_count_; ++position) {
      const NodeId node_there = by_place[rings_[ring].backward(position)];
      if (contains(node_there)) order.push_back(node_there);
    }
    for (std::size_t position = 0; position < order.size(); ++position) {
      const NodeId next = order[(position + 1) % order.size()];
      map.neighbors[index_of(order[position]) * map.degree + 2 * ring] = next;
      map.neighbors[index_of(next) * map.degree + 2 * ring + 1] = order[position];
    }
  }
  return map;
}

int Overlay::hops_max(NodeId from) const {
  const Map links = map();
  std::vector<int> hops(node_count(), -1);
  hops[index_of(from)] = 0;
  std::vector<NodeId> reached{from};
  for (std::size_t next = 0; next < reached.size(); ++next) {
    const NodeId node = reached[next];
    for (const NodeId neighbor : links.neighbors_of(node)) {
      if (hops[index_of(neighbor)] >= 0) continue;
      hops[index_of(neighbor)] = hops[index_of(node)] + 1;
      reached.push_back(neighbor);
    }
  }
  return hops[index_of(reached.back())];
}

NodeId Overlay::next_on(const Permutation& ring, NodeId node, std::size_t step) const {
  for (std::size_t position = ring.forward(place_of(node));;) {
    position = (position + step) % place_count_;
    const NodeId node_there = node_in(ring.backward(position));
    if (contains(node_there)) return node_there;
  }
}

}  // namespace tocsin::protocol
