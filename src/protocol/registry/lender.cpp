#include "protocol/registry/lender.hpp"

#include <algorithm>
#include <iterator>
#include <limits>
#include <utility>

namespace tocsin::protocol {

Lender::Lender(NodeId self, std::size_t node_count)
    : node_count_(node_count), next_fresh_id_(first_lent_group_id + index_of(self)) {}

std::optional<GroupKey> Lender::lend(std::vector<NodeId> nodes) {
  if (free_.empty()) {
    if (next_fresh_id_ >= group_id_limit(node_count_)) return std::nullopt;
    free_.push_back({.id = static_cast<std::uint32_t>(next_fresh_id_), .epoch = 1});
    next_fresh_id_ += node_count_;
  }
  const GroupKey key = free_.back();
  free_.pop_back();

  if (nodes.empty()) {
    reclaim(key);
    return key;
  }
  std::ranges::sort(nodes);
  loans_[key].assign(nodes.begin(), std::ranges::unique(nodes).begin());
  unrecalled_.push_back(key);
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

KeysByNode Lender::take_recalls() {
  KeysByNode recalls;
  if (!has_recalls()) return recalls;
  for (const GroupKey key : std::exchange(unrecalled_, {})) {
    const auto loan = loans_.find(key);
    if (loan == loans_.end()) continue;
    for (const NodeId node : loan->second) recalls[node].push_back(key);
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
