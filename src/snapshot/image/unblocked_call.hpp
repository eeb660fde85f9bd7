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
// A handler that interrupts it runs below `stack_pointer`, unless that is zero.
[[nodiscard]] std::optional<long> call_unblocked(const SystemCall& call, SignalSet blocked,
                                                 std::uint64_t stack_pointer = 0);

// For the park signal's handler: whether it has interrupted such a call before that was done.
[[nodiscard]] bool is_in_unblocked_call(const ucontext_t& interrupted, bool has_failed);
// It jumps, because returning from a handler would discard the kernel's restart block.
[[noreturn]] void abandon_unblocked_call(const ucontext_t& interrupted);

}  // namespace tocsin::image
