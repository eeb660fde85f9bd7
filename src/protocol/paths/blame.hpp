#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/ids.hpp"
#include "protocol/effects.hpp"
#include "protocol/paths/messages.hpp"

namespace tocsin::protocol {

using HealthReports = std::map<NodeId, HealthReport>;  // By reporter.

// Decides which nodes to evict for bad network paths. A node is blamed only by comparison: its
// paths were bad for a whole test window in which other paths were good. "Port" means the node's
// network interface, with its cable and switch port.
//
//   bad port     All of a node's paths are bad, and those between the other nodes are not. At
//                least one of its bad paths leads to a node that has a good one.
//   bad pair     All bad paths have one end in common, and a data link needs one of them.
//   two nodes    There is nothing to compare with, so the node with the higher id is evicted.
//   otherwise    The network as a whole is at fault, and no node is blamed.
//
// Like Rapid (ATC 2018), it acts on many observers' reports together and not on single ones. Unlike
// Rapid, it also demands reports of good paths, since bad ones alone cannot tell a node's fault
// from the network's.
//
// `may_evict` can veto each candidate. It is also given the evictions already chosen.
using EvictionCheck = std::function<bool(const std::vector<Eviction>& chosen, NodeId node)>;
[[nodiscard]] std::vector<Eviction> place_blame(const HealthReports& reports,
                                                const std::vector<NodeId>& members,
                                                const EvictionCheck& may_evict);

// Whether the job's own traffic could explain what `accused` is blamed for: its bad paths lose
// packets, and no majority of them has stayed bad through a hold (traffic_hold.hpp).
[[nodiscard]] bool may_be_only_full(const HealthReports& reports, NodeId accused);

}  // namespace tocsin::protocol
