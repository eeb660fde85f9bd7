#pragma once

#include <functional>
#include <vector>

#include "base/ids.hpp"
#include "protocol/effects.hpp"
#include "protocol/paths/path_graph.hpp"

namespace tocsin::protocol {

// Decides which nodes to evict for bad network paths. A node is blamed only by comparison: its
// paths were bad for a whole test window in which other paths were good. "Port" means the node's
// network interface, with its cable and switch port.
//
//   bad port     All of a node's paths are bad, and those between the other nodes are not. At
//                least one of its bad paths leads to a node whose other paths are mostly good.
//   bad pair     All bad paths have one end in common, and the job uses one of them. If corruption
//                is what stops it, any corrupt test counts, and the other end must be cleared.
//   two nodes    There is nothing to compare with, so the node with the higher id is evicted.
//   last resort  A path in use has been bad for long, the job can survive evictions, and a minority
//                would cure it: the nodes that are cut off from the largest group or have mostly
//                bad paths, and one end of each bad path in use.
//   otherwise    The network as a whole is at fault, and no node is blamed.
//
// A path that load may explain is given the benefit of the doubt, until the outage timeout is about
// to end the job for it.
//
// Like Rapid (ATC 2018), it acts on many observers' reports together and not on single ones. Unlike
// Rapid, it also demands reports of good paths, since bad ones alone cannot tell a node's fault
// from the network's.
//
// `may_evict` can veto each candidate. It is also given the evictions already chosen.
using EvictionCheck = std::function<bool(const std::vector<Eviction>& chosen, NodeId node)>;
struct Verdict {
  std::vector<Eviction> evictions;
  // A node would be blamed, but for trouble that the job's own traffic may explain
  // (traffic_hold.hpp).
  bool needs_hold = false;
};
[[nodiscard]] Verdict place_blame(const HealthReports& reports, const std::vector<NodeId>& members,
                                  const EvictionCheck& may_evict);

}  // namespace tocsin::protocol
