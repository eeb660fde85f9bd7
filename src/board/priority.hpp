// Real-time priority, where this user may have it. Everything works without.
#pragma once

#include <sys/types.h>

namespace tocsin::board {

// Lets the calling thread run ahead of computing ranks. Threads and processes that it starts
// afterwards have ordinary priority.
void raise_priority();
// The same, for a thread that handles faults. If this user may not, the thread asks for a short
// time slice, so that it still preempts a computing rank when it wakes.
void raise_priority_or_shorten_slice();

// Lets an ordinary process run ahead of computing ranks, though still behind the calling thread,
// until `end_boost`. Returns false, and does nothing, unless that thread's priority was raised.
[[nodiscard]] bool boost(pid_t target);
// Returns a boosted process to ordinary priority. The process may call it on itself.
void end_boost(pid_t target);

}  // namespace tocsin::board
