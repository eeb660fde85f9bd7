#pragma once

#include "protocol/checkpoints/root.hpp"

namespace tocsin::checkpoints {

// The nodes that must not leave by choice, since the node that would take over their ranks, which
// is the least loaded, could not hold two versions of the size of this one.
[[nodiscard]] std::vector<NodeId> find_indispensable(const RootStep& step, const Version& version);

}  // namespace tocsin::checkpoints
