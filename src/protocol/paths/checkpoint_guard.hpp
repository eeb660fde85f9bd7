#pragma once

#include <set>
#include <vector>

#include "base/ids.hpp"
#include "protocol/paths/blame.hpp"

namespace tocsin::protocol {

// Whether evicting `node`, along with `also_evicted`, might lose the last copy of a shard of the
// newest committed checkpoint, or of a newer one among `possible`. A member that has not reported
// is assumed to provide no copy. A checkpoint that is already beyond repair protects nobody.
[[nodiscard]] bool might_lose_checkpoint(const HealthReports& reports,
                                         const std::vector<NodeId>& members,
                                         std::set<NodeId> also_evicted, NodeId node,
                                         const checkpoints::PossibleCommits& possible = {});

}  // namespace tocsin::protocol
