// The agent's budget of file descriptors.
#pragma once

#include <cstddef>

namespace tocsin::agent {

// The usual soft limit of 1,024 is less than a node with a few hundred ranks needs.
void raise_descriptor_limit();
[[nodiscard]] std::size_t descriptor_limit();
// How many the agent of a node with `rank_count` ranks needs.
[[nodiscard]] std::size_t descriptors_needed(std::size_t rank_count);
// The most ranks for which that is within the limit.
[[nodiscard]] std::size_t ranks_within_descriptor_limit();
// How many more it needs if those ranks take checkpoints.
[[nodiscard]] std::size_t descriptors_for_checkpoints(std::size_t rank_count);
// Whether about three quarters of the limit are in use.
[[nodiscard]] bool descriptors_are_scarce();

// Sizes the descriptor table once. Each time that it grows in a process with threads, the kernel
// waits for milliseconds, and it would grow just when the ranks reconnect after a crash.
void reserve_descriptors(std::size_t count);

}  // namespace tocsin::agent
