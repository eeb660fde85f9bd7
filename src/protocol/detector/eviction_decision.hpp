#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/ids.hpp"
#include "protocol/detector/suspicion.hpp"
#include "protocol/effects.hpp"

namespace tocsin::protocol {

using WitnessesOf = std::function<std::vector<NodeId>(NodeId)>;

struct EvictionDecision {
  std::vector<Eviction> evictions;
  std::vector<NodeId> still_heard;      // Evicted nodes that can send but not receive.
  std::map<NodeId, Absence> absences;   // Of the evicted nodes, by the same rule as the timeouts.
  std::vector<NodeId> absent_suspects;  // Suspects that have not promised, evicted or not.
  bool settled = true;                  // False if one of them needs more evidence.
};

// Decides which suspects to evict. `reports` holds the suspicions of every node that has promised
// in the current Paxos ballot. Any other node is "absent".
//
// A node is evicted if it is absent, more than half of its credible witnesses suspect it, and two
// of those suspicions have timed out. One suffices if all the other credible witnesses are new.
//
// A witness that has promised is credible unless most of its own witnesses suspect it. An absent
// witness is credible, and so counts in the suspect's favor, until it is suspected itself or
// `absences_are_final`. That flag says that the prepare phase has lasted so long that every
// reachable node must have replied.
[[nodiscard]] EvictionDecision decide_evictions(const std::map<NodeId, SuspicionReport>& reports,
                                                const WitnessesOf& witnesses_of,
                                                bool absences_are_final);

}  // namespace tocsin::protocol
