#include "messaging/groups/group.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace tocsin::messaging {

Group::Group(std::vector<ProcessId> members)
    : members_(std::move(members)), ranks_by_process_(members_.size()) {
  std::iota(ranks_by_process_.begin(), ranks_by_process_.end(), 0);
  if (std::ranges::is_sorted(members_)) return;
  std::ranges::sort(ranks_by_process_, {}, [this](int rank) { return members_[rank]; });
}

std::optional<int> Group::rank_of(ProcessId process) const {
  const auto found = std::ranges::lower_bound(ranks_by_process_, process, {},
                                              [this](int rank) { return members_[rank]; });
  if (found == ranks_by_process_.end() || members_[*found] != process) return std::nullopt;
  return *found;
}

bool Group::includes(const Group& other) const {
  return std::ranges::all_of(other.members_, [this](ProcessId each) { return contains(each); });
}

std::vector<NodeId> Group::nodes() const {
  std::vector<NodeId> nodes;
  for (const int rank : ranks_by_process_) {
    const NodeId node = members_[rank].node;
    if (nodes.empty() || nodes.back() != node) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace tocsin::messaging
