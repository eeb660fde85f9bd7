#pragma once

#include "protocol/checkpoints/root.hpp"

namespace tocsin::checkpoints {

// The nodes that must not leave by choice, since the node that would take over their ranks, which
// is the least loaded, would have no room for versions of the size of this one.
[[nodiscard]] std::vector<NodeId> find_indispensable(const RootStep& step, const Version& version);

// What one node would save of each version, once a node has left and its ranks have moved.
struct Load {
  std::uint64_t bytes = 0;
  std::uint64_t shards = 0;
  std::uint64_t others_bytes_max = 0;  // The most that any other node would.
  std::uint64_t more_memory = 0;       // How much more its ranks would take, if it has some now.
};

// The room that a node needs for its checkpoints, in a job of `node_count` nodes on `machines`.
// It holds the redundancy of two versions, and its own shards of one or of both.
[[nodiscard]] std::uint64_t room_for_one_copy(const Load& load, std::size_t node_count,
                                              const Machines& machines);
[[nodiscard]] std::uint64_t room_for_two_copies(const Load& load, std::size_t node_count,
                                                const Machines& machines);
// For two copies, with enough to spare for the loss of a node.
[[nodiscard]] std::uint64_t room_needed(const Load& load, std::size_t node_count,
                                        const Machines& machines);
// What it needs for versions in that layout, and as many copies of its own as the job keeps now.
[[nodiscard]] std::uint64_t room_in(const Layout& layout, const Load& load,
                                    const Watermarks& watermarks);
// What the node needs once another has left, if the job is to keep as many copies as it does now.
[[nodiscard]] std::uint64_t room_after_departure(const Load& load, std::size_t node_count,
                                                 const Watermarks& watermarks);

}  // namespace tocsin::checkpoints
