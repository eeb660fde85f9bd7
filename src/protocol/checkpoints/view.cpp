#include "protocol/checkpoints/view.hpp"

#include <algorithm>

namespace tocsin::checkpoints {
namespace {

constexpr std::size_t fan_out = 8;

}  // namespace

View::View(std::size_t node_count) {
  for (std::size_t index = 0; index < node_count; ++index) live_.push_back(node_at(index));
}

void View::evict(NodeId node) {
  if (std::erase(live_, node) > 0) evicted_.insert(std::ranges::lower_bound(evicted_, node), node);
}

void View::admit(NodeId node) {
  live_.push_back(node);
  ++admitted_count_;
}

bool View::is_live(NodeId node) const { return std::ranges::binary_search(live_, node); }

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

}  // namespace tocsin::checkpoints
