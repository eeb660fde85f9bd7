#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "base/context_id_ranges.hpp"

namespace tocsin::protocol {

using ContextIdsByNode = std::map<NodeId, std::vector<ContextId>>;

// Asks one node to return a context id once its processes no longer use it.
struct ReclaimRequest {
  ContextId context_id;
  std::vector<ProcessId> members;  // The group's members on that node.

  friend bool operator==(const ReclaimRequest&, const ReclaimRequest&) = default;
  static auto fields(auto& self) { return std::tie(self.context_id, self.members); }
};

// Allocates the context ids that this node owns, and decides when one may be reused. An id is
// reused, with the next epoch, only after every node with a member of its group has returned it or
// been evicted. So at most one epoch of an id is in use at any time, a late message cannot match a
// newer group, and per-id state is bounded by the number of groups that were alive at once.
//
// MPICH and Open MPI find a free id with an allreduce over the members, so their ids are unique
// only among those members. Here each id has one owner and is unique in the job, so that a revoke
// can be flooded through nodes that have no member.
//
// Freeing a group sends no message. Instead the allocator sends reclaim requests in batches, and
// each member node returns the id when that is safe (see ContextIdTracker).
class ContextIdAllocator {
 public:
  static constexpr std::size_t reclaim_batch = 32;

  ContextIdAllocator(NodeId self, ContextIdRanges ranges);

  // No member may be on an evicted node. Empty if every id is in use.
  [[nodiscard]] std::optional<ContextId> allocate(std::vector<ProcessId> members);
  // Whether an id can go to a group that none of this node's processes may hold. Such loans leave
  // enough for the groups that they do hold.
  [[nodiscard]] bool can_lend() const;
  void on_returned(NodeId from, std::span<const ContextId> context_ids);
  void on_evicted(NodeId node);

  [[nodiscard]] bool has_reclaim_requests() const { return unrequested_.size() >= reclaim_batch; }
  [[nodiscard]] std::map<NodeId, std::vector<ReclaimRequest>> take_reclaim_requests();

  [[nodiscard]] const ContextIdRanges& ranges() const { return ranges_; }
  [[nodiscard]] std::size_t ids_used() const { return allocations_.size() + free_.size(); }

 private:
  // The nodes that have yet to return each id, sorted.
  using Allocations = std::map<ContextId, std::vector<NodeId>>;

  // Returns the next allocation, since this one may be erased.
  Allocations::iterator remove_holder(Allocations::iterator allocation, NodeId node);
  void free_for_reuse(ContextId context_id);

  ContextIdRanges ranges_;
  std::size_t id_stride_;
  std::size_t next_fresh_id_;
  std::size_t id_limit_;
  Allocations allocations_;
  std::vector<ReclaimRequest> unrequested_;  // Not sent yet. Each lists all members, sorted.
  std::vector<ContextId> free_;              // Ready for reuse, with the epoch already advanced.
};

}  // namespace tocsin::protocol
