// A blocking system call for code that runs with all signals blocked, and that has adjusted the
// call's arguments to this process and this moment. A park may lead to a restore, which makes those
// arguments stale, so it abandons the call, and the caller makes it anew.
#pragma once

#include <ucontext.h>

#include <optional>

#include "snapshot/image/signals.hpp"

namespace tocsin::image {

// The address after its `syscall` instruction.
extern "C" const std::byte tocsin_unblocked_call_return[];

// Only `blocked` is blocked during the call. Empty if a park interrupted it, or came just before.
[[nodiscard]] std::optional<long> call_unblocked(const SystemCall& call, SignalSet blocked);

// For the end of the park signal's handler. If that has interrupted such a call, this does not
// return. It jumps, because returning from a handler would discard the kernel's restart block.
void abandon_unblocked_call(const ucontext_t& interrupted, bool has_failed);

}  // namespace tocsin::image
