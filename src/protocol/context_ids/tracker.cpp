#include "protocol/context_ids/tracker.hpp"

#include <algorithm>

namespace tocsin::protocol {

void ContextIdTracker::on_creation_began(ProcessId process, std::uint64_t request_id) {
  open_creations_.try_emplace({process, request_id}, Creation{creations_begun_++});
}

void ContextIdTracker::on_creation_ended(ProcessId process, std::uint64_t request_id,
                                         std::optional<ContextId> joined) {
  if (joined) note_delivery(process, *joined);
  const auto creation = open_creations_.find({process, request_id});
  if (creation != open_creations_.end()) end(creation);
}

void ContextIdTracker::release(ProcessId process, ContextId context_id) {
  references_.erase({context_id, process});
  return_if_unheld(context_id);
}

void ContextIdTracker::on_process_gone(ProcessId process) {
  std::vector<ContextId> held;
  for (const auto& [context_id, holder] : references_) {
    if (holder == process) held.push_back(context_id);
  }
  for (const ContextId context_id : held) release(process, context_id);
  auto creation = open_creations_.lower_bound({process, 0});
  while (creation != open_creations_.end() && creation->first.first == process) end(creation++);
}

bool ContextIdTracker::on_reclaim_requests(NodeId allocator,
                                           std::span<const ReclaimRequest> requests) {
  const bool is_draining = !awaiting_drain_.empty();
  for (const ReclaimRequest& request : requests) {
    (is_draining ? awaiting_next_drain_ : awaiting_drain_).push_back({allocator, request});
  }
  return !is_draining && !requests.empty();
}

bool ContextIdTracker::on_channels_drained() {
  for (PendingReclaim& pending :
       std::exchange(awaiting_drain_, std::exchange(awaiting_next_drain_, {}))) {
    pending.creations_begun = creations_begun_;
    review(std::move(pending));
  }
  return !awaiting_drain_.empty();
}

void ContextIdTracker::note_delivery(ProcessId process, ContextId context_id) {
  references_.emplace(context_id, process);
  if (creations_of(process).empty()) return;
  ruled_out_[process].insert(context_id);
  if (auto parked = parked_.extract({process, context_id})) {
    open_creations_.at({process, parked.mapped().blocking_request}).blocked_ids.erase(context_id);
    review(std::move(parked.mapped()));
  }
}

std::ranges::subrange<ContextIdTracker::Creations::iterator> ContextIdTracker::creations_of(
    ProcessId process) {
  return {open_creations_.lower_bound({process, 0}),
          open_creations_.upper_bound({process, UINT64_MAX})};
}

void ContextIdTracker::end(Creations::iterator creation) {
  const auto ended = open_creations_.extract(creation);
  const ProcessId process = ended.key().first;
  if (creations_of(process).empty()) ruled_out_.erase(process);
  for (const ContextId context_id : ended.mapped().blocked_ids) {
    if (auto parked = parked_.extract({process, context_id})) review(std::move(parked.mapped()));
  }
}

void ContextIdTracker::review(PendingReclaim pending) {
  const ContextId context_id = pending.request.context_id;
  std::vector<ProcessId>& members = pending.request.members;
  for (auto member = members.begin(); member != members.end(); ++member) {
    if (ruled_out_.contains(*member) && ruled_out_[*member].contains(context_id)) continue;
    for (auto& [key, creation] : creations_of(*member) | std::views::reverse) {
      if (creation.number >= pending.creations_begun) continue;
      // The next review goes on from this member, so that all of them together take linear time.
      std::ranges::rotate(members, member);
      creation.blocked_ids.insert(context_id);
      pending.blocking_request = key.second;
      return void(parked_.emplace(std::pair(key.first, context_id), std::move(pending)));
    }
  }
  for (const ProcessId member : members) {
    if (ruled_out_.contains(member)) ruled_out_[member].erase(context_id);
  }
  awaiting_release_.emplace(context_id, pending.allocator);
  return_if_unheld(context_id);
}

bool ContextIdTracker::is_held(ContextId context_id) const {
  const auto reference = references_.lower_bound({context_id, ProcessId{}});
  return reference != references_.end() && reference->first == context_id;
}

void ContextIdTracker::return_if_unheld(ContextId context_id) {
  if (is_held(context_id)) return;
  const auto request = awaiting_release_.extract(context_id);
  if (request) returns_[request.mapped()].push_back(context_id);
}

std::size_t ContextIdTracker::size() const {
  std::size_t count = references_.size() + awaiting_next_drain_.size() + awaiting_drain_.size() +
                      parked_.size() + awaiting_release_.size() + open_creations_.size();
  for (const auto& [process, context_ids] : ruled_out_) count += context_ids.size();
  return count;
}

}  // namespace tocsin::protocol
