#include "protocol/agreement/tree.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace tocsin::protocol::agreement {

Tree::Tree(const Host& host, NodeId self, std::vector<ProcessId> members, std::uint32_t fan_out)
    : host_(host), members_(std::move(members)), fan_out_(fan_out) {
  if (!std::ranges::is_sorted(members_)) std::ranges::sort(members_);
  for (std::uint32_t at = 0; at < members_.size(); ++at) {
    if (at > 0 && members_[at].node == members_[at - 1].node) continue;
    if (members_[at].node == self) own_place_ = starts_.size();
    starts_.push_back(at);
  }
  TOCSIN_ASSERT(!starts_.empty() && node_in(own_place_) == self);
  starts_.push_back(members_.size());
}

NodeId Tree::parent() const {
  for (std::uint32_t place = own_place_; place > 0;) {
    place = (place - 1) / fan_out_;
    if (!is_gone(place)) return node_in(place);
  }
  return node_in(coordinator());
}

std::vector<NodeId> Tree::children() const {
  std::vector<NodeId> children;
  add_heirs_below(is_coordinator() ? 0 : own_place_, children);
  return children;
}

std::span<const ProcessId> Tree::members_at(std::uint32_t place) const {
  return members().subspan(starts_[place], starts_[place + 1] - starts_[place]);
}

bool Tree::is_gone(std::uint32_t place) const {
  return std::ranges::all_of(members_at(place),
                             [this](ProcessId member) { return host_.is_dead(member); });
}

std::uint32_t Tree::coordinator() const {
  std::uint32_t place = 0;
  while (is_gone(place)) ++place;
  return place;
}

void Tree::add_heirs_below(std::uint32_t place, std::vector<NodeId>& out) const {
  const std::uint32_t first = place * fan_out_ + 1;
  const auto end = std::min<std::uint32_t>(first + fan_out_, starts_.size() - 1);
  for (std::uint32_t child = first; child < end; ++child) {
    if (child == own_place_ || is_gone(child)) {
      add_heirs_below(child, out);
    } else {
      out.push_back(node_in(child));
    }
  }
}

}  // namespace tocsin::protocol::agreement
