#include "protocol/leases/lease_wait.hpp"

#include <algorithm>
#include <set>

#include "protocol/detector/timing.hpp"

namespace tocsin::protocol {

using std::chrono::milliseconds;

void LeaseWait::on_accepted(Instant now, NodeId from, const OutstandingGrants& outstanding) {
  acceptors_.try_emplace(from, now, now - milliseconds(outstanding.stopped_for),
                         now + milliseconds(outstanding.majority_ends_in));
  for (const auto& [node, ends_in] : outstanding.to_neighbors) {
    Instant& end = neighbors_end_.try_emplace(node, Instant::max()).first->second;
    end = std::min(end, now + milliseconds(ends_in));
  }
}

bool LeaseWait::is_over(Instant now, const ViewChange& change) const {
  std::set<NodeId> released;
  for (const auto& [node, acceptor] : acceptors_) {
    if (acceptor.majority_end <= now) released.insert(node);
  }
  const bool has_no_majority =
      quorum_.is_majority(released) && grants_.recent_views().is_majority_of_all(now, released);

  const auto has_no_lease = [&](const Eviction& eviction) {
    const auto& [node, cause] = eviction;
    const bool has_surrendered = !is_silence(cause) && acceptors_.contains(node) &&
                                 acceptors_.at(node).accepted_at + timing::stop_margin <= now;
    return proves_processes_gone(cause) || has_surrendered ||
           (has_no_majority && neighbors_end_.contains(node) && neighbors_end_.at(node) <= now);
  };
  return std::ranges::all_of(change.evictions, has_no_lease) || have_all_leases_ended(now);
}

bool LeaseWait::have_all_leases_ended(Instant now) const {
  // The first condition saves the search of the overlay in all ordinary waits.
  const auto own = acceptors_.find(self_);
  if (own == acceptors_.end() || now < own->second.stopped_at + 2 * grants_.hop()) return false;
  const Instant own_stop = own->second.stopped_at;
  if (now < grants_.all_leases_end(own_stop)) return false;

  std::set<NodeId> stopped;
  const Duration wait = grants_.all_leases_end(now) - now;
  for (const auto& [node, acceptor] : acceptors_) {
    if (acceptor.stopped_at + wait <= now) stopped.insert(node);
  }
  return quorum_.is_majority(stopped);
}

}  // namespace tocsin::protocol
