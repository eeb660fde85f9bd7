#pragma once

#include <linux/filter.h>

#include <cstdint>

namespace tocsin::snapshot::files {

// The data of the trap for any call by a 32-bit interface, whose numbers mean other things.
inline constexpr std::uint16_t foreign_call = 1;

// The seccomp filter that stops a thread for its tracer: at each of the `watched_calls`, as it
// sends or takes a signal, as it makes a timer, and at the start of the waits of woken_calls.hpp.
[[nodiscard]] const sock_fprog& seccomp_filter();

}  // namespace tocsin::snapshot::files
