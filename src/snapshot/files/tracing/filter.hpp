#pragma once

#include <linux/filter.h>

#include <cstdint>

namespace tocsin::snapshot::files {

// The data of the trap for any call by a 32-bit interface, whose numbers mean other things.
inline constexpr std::uint16_t foreign_call = 1;

// The seccomp filter that stops a thread at each of the `watched_calls`, and as it sends a signal
// or makes a timer, for its tracer.
[[nodiscard]] const sock_fprog& seccomp_filter();

}  // namespace tocsin::snapshot::files
