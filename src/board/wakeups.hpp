// Gets a node's sleeping ranks running soon after a board event (a revoke or a failure).
//
// Only `wake_all` is needed for correctness. The rest is tuning: if a process is killed halfway
// through any of it, the others lose only time. journal/wake-up-priority.md has what each part
// gains.
#pragma once

#include <sys/types.h>

#include <functional>

#include "board/board.hpp"

namespace tocsin::board::wakeups {

// The agent's side.

// Wakes every process that sleeps with an event unread, or that `wake_in_batch` has deferred.
void wake_all(Board& board);
// Wakes the process that has just been sent the `position`th reply of a batch, counting from 1.
// Returns true if it has deferred the wake-up instead, in which case `wake_all` must follow.
[[nodiscard]] bool wake_in_batch(Board& board, ProcessSlot& slot, int eventfd,
                                 std::size_t position);
// Sleeps, for 2 ms at most, until the processes that an event woke have acknowledged it, and boosts
// their priority meanwhile. Otherwise the last of them would wait for a core behind a computing
// rank, or behind the agent as it serves the first. `pid_of` returns 0 for a process that has
// ended.
void await_woken(Board& board, std::size_t core_count,
                 const std::function<pid_t(std::uint32_t slot)>& pid_of);

// A rank's side.

// Call it after each sleep. It shares the agent's futex calls, which take microseconds each.
void help_to_wake(Board& board);
// Tells `await_woken` that the process has acted on any event that woke it.
void acknowledge(Board& board, ProcessSlot& own_slot);
// Call it before spinning or yielding: a boosted process would keep all ordinary ones off its core.
void drop_boost(ProcessSlot& own_slot);
// Asks for the shortest time slice, so that this thread, when woken, preempts one that computes.
// It needs no privilege and gains no share of the CPU. Kernels before 6.12 ignore the request.
void shorten_slice();
// Undoes that, which may cost the thread its core. Free if there is nothing to undo.
void restore_slice();
// False if the kernel would ignore `shorten_slice`.
[[nodiscard]] bool can_shorten_slice();

}  // namespace tocsin::board::wakeups
