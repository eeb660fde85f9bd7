// The phases of collectives that stay within a node. Every rank of the node must take part in each.
// Ranks are given by their index within the node.
#pragma once

#include <algorithm>
#include <span>

#include "messaging/collectives/algorithms.hpp"

namespace tocsin::messaging::collectives {

// Whether this rank's node can exchange data through NodeMemory. Other nodes may differ.
[[nodiscard]] inline bool shares_memory(const Schedule& schedule, const Layout& layout) {
  return schedule.sharing().node_size == layout.node().size();
}
// Whether every node with several ranks can, and there is such a node. All ranks agree on this.
[[nodiscard]] inline bool all_share_memory(const Schedule& schedule, const Layout& layout) {
  return layout.node_count() == 1
             ? shares_memory(schedule, layout)
             : schedule.sharing().is_on_every_node && layout.size() > layout.node_count();
}
// Whether items of `type` can be combined where they lie in shared memory. All ranks agree on this
// (see Operands).
[[nodiscard]] bool combines_in_shared_memory(const Datatype& type);

// These use shared memory where that is possible and pays, and otherwise messages.

void node_broadcast(Schedule& schedule, const Layout& layout, Buffer buffer, int root);
// Combines in pairwise order. `result` is written only at the root.
void node_reduce(Schedule& schedule, const Layout& layout, ConstBuffer input, void* result,
                 int root);

// The others need `shares_memory`, or a node of one rank. Parts are passed as spans in the
// schedule's scratch memory. `longest` is the size of the longest part at any rank.

using Parts = std::span<std::span<std::byte>>;
using ConstParts = std::span<ByteView>;

// Rank i gives `own` if it is not empty, and each rank copies that to its `parts[i]`, unless that
// is empty or absent.
void node_allgather(Schedule& schedule, const Layout& layout, ByteView own, Parts parts,
                    std::size_t longest);
// Rank i's `to_each[j]` goes to rank j's `from_each[i - first_source]`, unless that is empty or
// absent. `to_each` may be empty.
void node_alltoall(Schedule& schedule, const Layout& layout, ConstParts to_each, Parts from_each,
                   std::size_t longest, int first_source = 0);
// Rank j, if there is a part j, combines those of all ranks in pairwise order. The parts must be
// adjacent.
void node_reduce_scatter(Schedule& schedule, const Layout& layout, ConstParts parts,
                         std::size_t longest, Buffer result);
// Each rank combines the inputs of the first `sources` ranks for itself, which suits only short
// ones. With no sources, `result` is not written.
void node_combine(Schedule& schedule, const Layout& layout, NodeExchange::Reading order,
                  ConstBuffer input, int sources, void* result);

// The packed bytes of a buffer: the buffer itself if it is contiguous, or else scratch memory.

// Schedules the packing.
[[nodiscard]] ByteView packed_input(Schedule& schedule, ConstBuffer buffer);
[[nodiscard]] std::span<std::byte> packed_output(Schedule& schedule, Buffer buffer);
// Call it after the steps that write the `packed_output`.
void unpack_output(Schedule& schedule, ByteView packed, Buffer buffer);

template <typename Part>
[[nodiscard]] std::size_t longest_of(std::span<Part> parts) {
  return std::ranges::max(parts, {}, &Part::size).size();
}

// `bytes` cut into `count` parts of `size` bytes. The last ones may be shorter, or empty.
template <typename Byte>
[[nodiscard]] std::span<std::span<Byte>> cut_into_parts(Schedule& schedule, std::span<Byte> bytes,
                                                        int count, std::size_t size) {
  const auto parts = schedule.scratch_array<std::span<Byte>>(count);
  for (std::span<Byte>& part : parts) {
    part = bytes.first(std::min(size, bytes.size()));
    bytes = bytes.subspan(part.size());
  }
  return parts;
}

}  // namespace tocsin::messaging::collectives
