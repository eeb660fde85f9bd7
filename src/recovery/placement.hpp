#pragma once

#include <span>
#include <vector>

#include "base/ids.hpp"

namespace tocsin::recovery {

// Chooses a node for the replacement of each of `dead`: its own, if that is usable; otherwise an
// empty one, which takes all the ranks of one lost node; otherwise whichever has the fewest.
// `usable` has an entry for each node of the job, and some node must be.
[[nodiscard]] std::vector<NodeId> place_replacements(std::span<const ProcessId> dead,
                                                     std::span<const ProcessId> alive,
                                                     const std::vector<bool>& usable);

}  // namespace tocsin::recovery
