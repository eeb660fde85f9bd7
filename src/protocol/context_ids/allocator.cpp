#include "protocol/context_ids/allocator.hpp"

#include <algorithm>
#include <iterator>
#include <limits>
#include <utility>

namespace tocsin::protocol {

ContextIdAllocator::ContextIdAllocator(NodeId self, ContextIdRanges ranges)
    : ranges_(ranges),
      id_stride_(ranges.founder_count),
      next_fresh_id_(first_dynamic_context_id + index_of(self)),
      id_limit_(ranges.founders_end()) {
  if (index_of(self) < ranges.founder_count) return;
  id_stride_ = 1;
  next_fresh_id_ = ranges.first_of_newcomer(index_of(self) - ranges.founder_count);
  id_limit_ = ranges.first_of_newcomer(index_of(self) - ranges.founder_count + 1);
}

bool ContextIdAllocator::can_lend() const {
  const std::size_t fresh = (id_limit_ - std::min(next_fresh_id_, id_limit_)) / id_stride_;
  return free_.size() + fresh > ranges_.ranks_per_node * ContextIdRanges::ids_per_rank;
}

std::optional<ContextId> ContextIdAllocator::allocate(std::vector<ProcessId> members) {
  if (free_.empty()) {
    if (next_fresh_id_ >= id_limit_) return std::nullopt;
    free_.push_back({.id = static_cast<std::uint32_t>(next_fresh_id_), .epoch = 1});
    next_fresh_id_ += id_stride_;
  }
  const ContextId context_id = free_.back();
  free_.pop_back();

  if (members.empty()) {
    free_for_reuse(context_id);
    return context_id;
  }
  std::ranges::sort(members);
  std::vector<NodeId>& nodes = allocations_[context_id];
  for (const ProcessId member : members) {
    if (nodes.empty() || nodes.back() != member.node) nodes.push_back(member.node);
  }
  unrequested_.push_back({context_id, std::move(members)});
  return context_id;
}

void ContextIdAllocator::on_returned(NodeId from, std::span<const ContextId> context_ids) {
  for (const ContextId context_id : context_ids) {
    const auto allocation = allocations_.find(context_id);
    if (allocation != allocations_.end()) remove_holder(allocation, from);
  }
}

void ContextIdAllocator::on_evicted(NodeId node) {
  for (auto it = allocations_.begin(); it != allocations_.end();) it = remove_holder(it, node);
}

std::map<NodeId, std::vector<ReclaimRequest>> ContextIdAllocator::take_reclaim_requests() {
  std::map<NodeId, std::vector<ReclaimRequest>> requests;
  if (!has_reclaim_requests()) return requests;
  for (const auto& [context_id, members] : std::exchange(unrequested_, {})) {
    const auto allocation = allocations_.find(context_id);
    if (allocation == allocations_.end()) continue;
    for (const NodeId node : allocation->second) {
      const auto there = std::ranges::equal_range(members, node, {}, &ProcessId::node);
      requests[node].push_back({context_id, {there.begin(), there.end()}});
    }
  }
  return requests;
}

ContextIdAllocator::Allocations::iterator ContextIdAllocator::remove_holder(
    Allocations::iterator allocation, NodeId node) {
  auto& [context_id, nodes] = *allocation;
  const auto found = std::ranges::lower_bound(nodes, node);
  if (found != nodes.end() && *found == node) nodes.erase(found);
  if (!nodes.empty()) return std::next(allocation);
  free_for_reuse(context_id);
  return allocations_.erase(allocation);
}

void ContextIdAllocator::free_for_reuse(ContextId context_id) {
  // An id that has run out of epochs is retired.
  if (context_id.epoch == std::numeric_limits<std::uint32_t>::max()) return;
  free_.push_back({context_id.id, context_id.epoch + 1});
}

}  // namespace tocsin::protocol
