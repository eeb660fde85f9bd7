#pragma once

#include "protocol/checkpoints/root.hpp"

namespace tocsin::checkpoints {

// The nodes that must not leave by choice, since the node that would take over their ranks, which
// is the least loaded, could not hold two versions of the size of this one.
[[nodiscard]] std::vector<NodeId> find_indispensable(const RootStep& step, const Version& version);

// What one node would save of each version, once a node has left and its ranks have moved.
struct Load {
  std::uint64_t bytes = 0;
  std::uint64_t shards = 0;
  std::uint64_t others_bytes_max = 0;  // The most that any other node would.
  std::uint64_t bytes_before = 0;      // What this node saves now.
};

// The room that the node then needs for two versions, with `node_count` nodes left on `machines`.
[[nodiscard]] std::uint64_t room_needed(const Load& load, std::size_t node_count,
                                        const Machines& machines);

}  // namespace tocsin::checkpoints
