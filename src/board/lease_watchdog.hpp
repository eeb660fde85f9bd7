#pragma once

#include "board/board.hpp"

namespace tocsin::board {

// Starts a thread that stops this process and its group if they still run when the lease has
// lapsed. The agent continues them once it has a lease again.
//
// That is the supervisor's task (launch/supervisor/lease_enforcer.hpp), so the thread first wakes a
// supervisor that a signal has stopped. It acts itself only if that does not help, or when a whole
// node thaws and the rank runs first.
void start_lease_watchdog(const Board& board, ProcessSlot& slot);

// A program may end with pthread_exit, and no thread of the library may then keep it alive. This is
// known only once the watchdog has been started.
[[nodiscard]] bool has_main_thread_ended();

}  // namespace tocsin::board
