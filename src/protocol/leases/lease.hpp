#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/leases/messages.hpp"
#include "protocol/overlay.hpp"
#include "protocol/settings.hpp"

namespace tocsin::protocol {

// The lease under which this node's processes run (Gray and Cheriton, SOSP 1989). It keeps an
// evicted node's processes from writing beside their successors: no view that evicts a node is
// committed while that node can hold a lease. The protocols themselves do not depend on it, since
// every receiver drops what an evicted node sends.
//
// A lease rests on grants (grants.hpp), and whatever renews it also blocks the node's eviction
// (lease_wait.hpp). There are two ways to get one:
//
//   granted by                       which costs                   an eviction waits for
//   a majority of the job            heartbeats in a small job,    a majority of the job
//                                    and else a roll call
//   all neighbors, each of which     heartbeats                    any one neighbor
//   has a lease itself
//
// No minority can keep itself going in the second way, since some of its nodes have a neighbor
// outside it. They lose their leases, and their neighbors follow. So that this is quick, a lease of
// the second kind outlasts no neighbor's first-hand lease by more than `timing::second_hand_slack`.
// The first-hand lease is what a node would have without that limit.
//
// Grants are dated by this node's own clock, so those that were queued during a pause renew
// nothing. models/lease.pml checks the rules.
class Lease {
 public:
  Lease(const Settings& settings, const Overlay& overlay, Instant now, std::uint32_t view);

  // A grant from a later view than this node's counts only once the node has entered that view.
  void on_grant(NodeId from, std::uint32_t view, const Grant& grant);
  void on_roll_result(const RollResult& result);
  void on_view(std::uint32_t view);
  // Brings the values below up to date. A node that has stopped granting does not count itself.
  void advance(Instant now, bool grants_itself);

  [[nodiscard]] Instant end() const { return end_; }
  [[nodiscard]] Instant first_hand_end() const { return first_hand_end_; }
  // From then on, heartbeats alone may not renew the lease in time.
  [[nodiscard]] Instant needs_roll_call_at() const { return needs_roll_call_at_; }
  [[nodiscard]] std::uint64_t stamp(Instant now) const { return (now - start_) / 1ms; }

 private:
  struct FromNeighbor {
    Instant for_majority;
    Instant first_hand;
    Instant second_hand;
    std::optional<std::pair<std::uint32_t, Grant>> early;  // With its view.
  };

  [[nodiscard]] Instant granted_by_majority(Instant by_self) const;

  const Overlay& overlay_;
  NodeId self_;
  Duration length_;
  Instant start_;
  std::uint32_t view_;
  std::map<NodeId, FromNeighbor> grants_;
  Instant initial_end_;  // Every member grants the founders a lease at its own start.
  Instant by_roll_call_;

  Instant end_;
  Instant first_hand_end_;
  Instant needs_roll_call_at_ = Instant::max();
};

}  // namespace tocsin::protocol
