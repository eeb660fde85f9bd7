#include "messaging/groups/group.hpp"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

namespace tocsin::messaging {

Group::Group(std::vector<ProcessId> members, SessionId session)
    : members_(std::move(members)), session_(session) {
  members_.shrink_to_fit();
  if (std::ranges::is_sorted(members_)) return;
  ranks_by_process_.resize(members_.size());
  std::iota(ranks_by_process_.begin(), ranks_by_process_.end(), 0);
  std::ranges::sort(ranks_by_process_, {}, [this](int rank) { return members_[rank]; });
}

std::optional<int> Group::rank_of(ProcessId process) const {
  const auto places = std::views::iota(0, size());
  const auto member_at = [this](int place) { return members_[rank_in_sorted_order(place)]; };
  const auto found = std::ranges::lower_bound(places, process, {}, member_at);
  if (found == places.end() || member_at(*found) != process) return std::nullopt;
  return rank_in_sorted_order(*found);
}

bool Group::includes(const Group& other) const {
  return std::ranges::all_of(other.members_, [this](ProcessId each) { return contains(each); });
}

std::vector<NodeId> Group::nodes() const {
  std::vector<NodeId> nodes;
  for (int place = 0; place < size(); ++place) {
    const NodeId node = members_[rank_in_sorted_order(place)].node;
    if (nodes.empty() || nodes.back() != node) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace tocsin::messaging
