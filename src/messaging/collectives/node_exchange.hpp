#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "messaging/datatypes/buffer.hpp"

namespace tocsin::messaging::collectives {

// One rank's share of an exchange among all the ranks of a node, which NodeMemory carries out. A
// rank may post data, and may read what a range of ranks, its sources, have posted. Ranks are given
// by their index within the node.
//
//                    Posts                      Reads
//   Broadcast        The root, one part         The others, from the root
//   Gather           The others, one part       The root, from all
//   Scatter          The root, a part for each  The others, from the root
//   Allgather        All, one part              All, from all
//   Alltoall         All, a part for each       All, from all
//   Reduce-scatter   All, a part for each       All, from all, and they combine what they read
//   Scan             All, one part              Rank i, from ranks 0 to i, and it combines them
struct NodeExchange {
  enum class Reading : std::uint8_t {
    copy,
    combine_pairwise,  // In PairwiseOrder. All ranks are sources.
    // The same, but only the last rank to arrive combines, and posts the result for the others. On
    // an oversubscribed node, that rank is the one that has a core. At most `inline_max` bytes.
    combine_once,
    combine_by_doubling,  // In the order of a scan by recursive doubling.
  };

  // What fits in the cache line that announces a post.
  static constexpr std::size_t inline_max = 48;

  // All ranks must give the same values for these three.
  int part_count = 1;
  std::size_t longest = 0;  // The bytes in the longest part that any rank posts.
  std::size_t unit = 1;     // A long part is cut only at multiples of this many bytes.

  std::span<const ByteView> posted;  // `part_count` parts, or none.

  Reading reading = Reading::copy;
  int part = 0;  // Which part of each source this rank reads.
  int first_source = 0;
  int source_count = 0;
  // For `Reading::copy`: where each source's part goes. A source whose destination is empty is not
  // waited for, and need not post, unless `longest` is zero, as it is in a barrier.
  const std::span<std::byte>* destinations = nullptr;
  bool allows_spare_room = false;  // A source may have given a smaller `longest`.
  // Otherwise: where the result goes.
  Buffer total;
};

// See alltoall_padded.cpp. It is the same at every rank of the communicator.
struct PaddingBackoff {
  int interval = 0;
  int calls_left = 0;
};

// What the algorithms may assume about the memory that the ranks of a communicator share.
struct Sharing {
  // How many ranks share this node's memory. Zero if there is none, or the collective is
  // nonblocking. Other nodes may differ, so this must not decide what is sent between nodes.
  int node_size = 0;

  // These two are the same at every rank of the communicator.
  bool is_on_every_node = false;
  bool has_core_per_rank = false;  // No node was oversubscribed when the memory was set up.

  PaddingBackoff* padding_backoff = nullptr;  // Null if the collective is nonblocking.
};

}  // namespace tocsin::messaging::collectives
