// Signals that are waiting when a process is saved. The kernel shows who sent one, or which timer,
// only to a thread that takes it. So they are taken and held in memory, and are queued again before
// any thread goes on, in the saved process as in a restored one.
#pragma once

#include <sys/types.h>

#include "snapshot/image/signals.hpp"
#include "snapshot/image/thread_state.hpp"

namespace tocsin::image {

// The real id of a thread, or this for the whole process.
inline constexpr pid_t whole_process = 0;

[[nodiscard]] SignalSet pending_for(pid_t target);

// Only the target thread can take its signals, and any can take those of the whole process. One
// thread at a time may call this.
void hold_signals(pid_t target, SignalSet signals);

// Only the target thread can queue them as they were, and for the whole process the main thread.
// `saved_id` is the caller's real id as of hold_signals().
void requeue_signals(pid_t saved_id);

// The same for all threads, of which `saver` is the caller and the first. True if any were waiting.
bool hold_all_signals(Thread& saver);
void requeue_all_signals(Thread& saver);

}  // namespace tocsin::image
