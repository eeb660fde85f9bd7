#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/ids.hpp"
#include "protocol/context_ids/allocator.hpp"

namespace tocsin::protocol {

// Tracks which context ids this node's processes hold, and answers reclaim requests (see
// ContextIdAllocator) once no local process can use the id again.
//
// It is not enough that no process holds the id now: it may still be on its way to a slow member
// that is creating the communicator. But an id is allocated only after every member has begun that
// creation, and so the creation began before the reclaim request was sent. Once the agent has
// drained its channels from the local processes, it therefore knows of the creation. The id is
// returned when every creation that its local members had open at that point has ended, and no
// process holds the id. Later creations do not delay it. Nor do those of other processes, which may
// stay open for hours. Nor does any creation of a member to which another has delivered the id.
class ContextIdTracker {
 public:
  void on_creation_began(ProcessId process, std::uint64_t request_id);
  void on_creation_ended(ProcessId process, std::uint64_t request_id,
                         std::optional<ContextId> joined);
  void release(ProcessId process, ContextId context_id);
  void on_process_gone(ProcessId process);

  // True if the agent must now be asked to drain its channels.
  [[nodiscard]] bool on_reclaim_requests(NodeId allocator,
                                         std::span<const ReclaimRequest> requests);
  // True if another drain is needed, for requests that arrived after this one was asked for.
  [[nodiscard]] bool on_channels_drained();

  [[nodiscard]] bool has_returns() const { return !returns_.empty(); }
  [[nodiscard]] ContextIdsByNode take_returns() { return std::exchange(returns_, {}); }

  // Conservative, since a process may use a group before it reports the end of the creation.
  [[nodiscard]] bool may_be_in_use(ContextId context_id) const {
    return !open_creations_.empty() || is_held(context_id);
  }

  // The number of records held, for checking that memory stays bounded.
  [[nodiscard]] std::size_t size() const;

 private:
  struct PendingReclaim {
    NodeId allocator{};
    ReclaimRequest request;
    std::uint64_t creations_begun = 0;   // Its value when the channels were drained.
    std::uint64_t blocking_request = 0;  // While it is parked, the id of that creation.
  };
  struct Creation {
    std::uint64_t number = 0;         // Creations are numbered as they begin.
    std::set<ContextId> blocked_ids;  // Their requests are parked on it.
  };
  using Creations = std::map<std::pair<ProcessId, std::uint64_t>, Creation>;

  [[nodiscard]] bool is_held(ContextId context_id) const;
  [[nodiscard]] std::ranges::subrange<Creations::iterator> creations_of(ProcessId process);
  void note_delivery(ProcessId process, ContextId context_id);
  void end(Creations::iterator creation);
  // Parks the request on the newest open creation that could still deliver its id, which is likely
  // to end last. If there is none, the request goes on to wait until every local holder has
  // released the id.
  void review(PendingReclaim pending);
  void return_if_unheld(ContextId context_id);

  std::uint64_t creations_begun_ = 0;
  Creations open_creations_;
  std::set<std::pair<ContextId, ProcessId>> references_;
  // For each process with open creations, the ids that its others have delivered meanwhile.
  std::map<ProcessId, std::set<ContextId>> ruled_out_;

  // The stages of a reclaim request, in order.
  std::vector<PendingReclaim> awaiting_next_drain_;
  std::vector<PendingReclaim> awaiting_drain_;
  std::map<std::pair<ProcessId, ContextId>, PendingReclaim> parked_;
  std::map<ContextId, NodeId> awaiting_release_;
  ContextIdsByNode returns_;
};

}  // namespace tocsin::protocol
