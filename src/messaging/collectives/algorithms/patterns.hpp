// The parts that algorithms are put together from. Each ends with all its transfers waited for.
#pragma once

#include <cstddef>
#include <span>

#include "messaging/collectives/algorithms.hpp"

namespace tocsin::messaging::collectives {

// A short message costs a round's latency, so its tree is flat. A long one costs bandwidth at each
// parent, so its tree is binomial.
inline constexpr std::size_t short_message = 2048;
[[nodiscard]] constexpr int radix_for(std::size_t size) { return size <= short_message ? 8 : 2; }

// Up to this many ranks, one may deal with all the others directly. Beyond, a rank must keep to a
// few peers: each costs a connection and its buffers.
inline constexpr int small_group = 64;

// A rank that sends more than this to each of many neighbours would fill its cache with their
// rings.
inline constexpr std::size_t worth_lending = 32 << 10;

// Copies the root's buffer to all.
void send_down(Schedule& schedule, const Tree& tree, Buffer buffer);

// Combines in order of position. `accumulator` is written only at a rank that has children.
// Returns where this rank's subtree has its total.
const void* reduce_up(Schedule& schedule, const Tree& tree, const void* input, Buffer accumulator);

// Place p of the team has the bytes from `offsets[p]` to `offsets[p + 1]`; afterwards each has all.
void circulate(Schedule& schedule, Team team, Buffer bytes, std::span<const std::size_t> offsets);

// Sends block p to place p and receives block p from it, directly. `own_size` is the size of this
// rank's group, which is not `others` on an intercommunicator.
enum class Reach { anywhere, this_node };
void exchange_blocks(Schedule& schedule, Team others, int own_size, const ConstBlocks& to_each,
                     const Blocks& from_each, Reach reach = Reach::anywhere);

// Two ways to reduce for everyone.
void allreduce_by_exchange(Schedule& schedule, const Layout& layout, const void* input,
                           Buffer result);
// Every rank needs the room of a `result`, even if only the first is to get it.
enum class Audience { everyone, first_rank };
void reduce_by_halving(Schedule& schedule, const Layout& layout, Audience audience,
                       const void* input, Buffer result);

// Whether combining node by node gives the right answer.
[[nodiscard]] inline bool may_go_by_node(const Schedule& schedule, const Layout& layout) {
  return layout.in_order() || schedule.reduction().commutative();
}

}  // namespace tocsin::messaging::collectives
