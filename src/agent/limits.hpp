// What the agent asks of the operating system for itself.
#pragma once

#include <cstddef>

namespace tocsin::agent {

// The usual soft limit of 1,024 is less than a node with a few hundred ranks needs.
void raise_descriptor_limit();
[[nodiscard]] std::size_t descriptor_limit();
// By the agent of a node with so many ranks.
[[nodiscard]] std::size_t descriptors_needed(std::size_t rank_count);
// Besides, if those ranks take checkpoints.
[[nodiscard]] std::size_t descriptors_for_checkpoints(std::size_t rank_count);
// Whether most of them are in use.
[[nodiscard]] bool descriptors_are_scarce();

// Sizes the descriptor table once. Each time that it grows in a process with threads, the kernel
// waits for milliseconds, and it would grow just when the ranks reconnect after a crash.
void reserve_descriptors(std::size_t count);

}  // namespace tocsin::agent
