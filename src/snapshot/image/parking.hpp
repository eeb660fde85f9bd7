// Stops the process's threads in a signal handler, where the kernel has put all their registers on
// a stack (park_stack.hpp). An image then holds them as it does any memory.
#pragma once

#include "snapshot/image/obstacle.hpp"
#include "snapshot/image/thread_state.hpp"

namespace tocsin::image {

inline constexpr std::size_t thread_count_max = 16'384;

[[nodiscard]] MaybeObstacle park_threads();

// The first of a list. Null if the calling thread is the only one.
[[nodiscard]] Thread* parked_threads();

// Has a parked thread hold or requeue its own signals, and waits for that.
void give_order(Thread& thread, Thread::Order order);

void release_threads();

// Makes every other thread exit at once, whatever it holds.
void end_other_threads();

}  // namespace tocsin::image
