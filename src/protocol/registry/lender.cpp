#include "protocol/registry/lender.hpp"

#include <algorithm>
#include <iterator>
#include <limits>
#include <utility>

namespace tocsin::protocol {

Lender::Lender(NodeId self, std::size_t node_count)
    : node_count_(node_count), next_fresh_id_(first_lent_group_id + index_of(self)) {}

std::optional<GroupKey> Lender::lend(std::vector<ProcessId> members) {
  if (free_.empty()) {
    if (next_fresh_id_ >= group_id_limit(node_count_)) return std::nullopt;
    free_.push_back({.id = static_cast<std::uint32_t>(next_fresh_id_), .epoch = 1});
    next_fresh_id_ += node_count_;
  }
  const GroupKey key = free_.back();
  free_.pop_back();

  if (members.empty()) {
    reclaim(key);
    return key;
  }
  std::ranges::sort(members);
  std::vector<NodeId>& nodes = loans_[key];
  for (const ProcessId member : members) {
    if (nodes.empty() || nodes.back() != member.node) nodes.push_back(member.node);
  }
  unrecalled_.push_back({key, std::move(members)});
  return key;
}

void Lender::on_returned(NodeId from, std::span<const GroupKey> keys) {
  for (const GroupKey key : keys) {
    if (const auto loan = loans_.find(key); loan != loans_.end()) strike_off(loan, from);
  }
}

void Lender::on_evicted(NodeId node) {
  for (auto loan = loans_.begin(); loan != loans_.end();) loan = strike_off(loan, node);
}

std::map<NodeId, std::vector<Recall>> Lender::take_recalls() {
  std::map<NodeId, std::vector<Recall>> recalls;
  if (!has_recalls()) return recalls;
  for (const auto& [key, members] : std::exchange(unrecalled_, {})) {
    const auto loan = loans_.find(key);
    if (loan == loans_.end()) continue;
    for (const NodeId node : loan->second) {
      const auto there = std::ranges::equal_range(members, node, {}, &ProcessId::node);
      recalls[node].push_back({key, {there.begin(), there.end()}});
    }
  }
  return recalls;
}

Lender::Loans::iterator Lender::strike_off(Loans::iterator loan, NodeId node) {
  auto& [key, nodes] = *loan;
  const auto found = std::ranges::lower_bound(nodes, node);
  if (found != nodes.end() && *found == node) nodes.erase(found);
  if (!nodes.empty()) return std::next(loan);
  reclaim(key);
  return loans_.erase(loan);
}

void Lender::reclaim(GroupKey key) {
  // An id that has run out of epochs is retired.
  if (key.epoch == std::numeric_limits<std::uint32_t>::max()) return;
  free_.push_back({key.id, key.epoch + 1});
}

}  // namespace tocsin::protocol
