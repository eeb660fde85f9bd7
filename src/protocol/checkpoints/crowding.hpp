#pragma once

#include "protocol/checkpoints/root.hpp"

namespace tocsin::checkpoints {

// The nodes that must not leave by choice, since the node that would take over their ranks, which
// is the least loaded, could not hold two versions of the size of this one.
[[nodiscard]] std::vector<NodeId> find_indispensable(const RootStep& step, const Version& version);

// The most that any of `node_count` nodes could need once one of them has left, if none now has
// more than `bytes` of a version, in `shards`.
[[nodiscard]] std::uint64_t room_needed_max(std::uint64_t bytes, std::uint64_t shards,
                                            std::size_t node_count);

}  // namespace tocsin::checkpoints
