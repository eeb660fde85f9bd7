#include "store/view.hpp"

#include <algorithm>
#include <array>

#include "base/checksum.hpp"

namespace tocsin::store {
namespace {

constexpr std::size_t fan_out = 8;

}  // namespace

View::View(std::size_t node_count) : node_count_(node_count) {
  for (std::size_t index = 0; index < node_count; ++index) live_.push_back(node_at(index));
}

void View::evict(NodeId node) { std::erase(live_, node); }

bool View::is_live(NodeId node) const { return std::ranges::binary_search(live_, node); }

std::vector<NodeId> View::holders(NodeId home) const {
  std::vector<NodeId> chosen;
  const auto consider = [&](std::size_t index) {
    const NodeId node = node_at(index % node_count_);
    if (is_live(node) && std::ranges::count(chosen, node) == 0) chosen.push_back(node);
  };
  for (std::size_t replica = 0; replica < replicas_max; ++replica) {
    consider(index_of(home) + replica * node_count_ / replicas_max);
  }
  // Substitutes are chosen by a hash, so that they spread evenly and all nodes agree.
  for (std::uint64_t attempt = 0; chosen.size() < replicas(); ++attempt) {
    const std::array<std::uint64_t, 2> seed{index_of(home), attempt};
    consider(checksum(std::as_bytes(std::span(seed))));
  }
  return chosen;
}

std::optional<NodeId> View::parent(NodeId node) const {
  const std::size_t position = position_of(node);
  if (position == 0) return std::nullopt;
  return live_[(position - 1) / fan_out];
}

std::vector<NodeId> View::children(NodeId node) const {
  const std::size_t first = std::min(position_of(node) * fan_out + 1, live_.size());
  return {live_.begin() + first, live_.begin() + std::min(first + fan_out, live_.size())};
}

std::size_t View::position_of(NodeId node) const {
  return std::ranges::lower_bound(live_, node) - live_.begin();
}

}  // namespace tocsin::store
