#pragma once

#include <linux/filter.h>

#include <cstdint>
#include <vector>

namespace tocsin::snapshot::files {

// The data of the trap for any call by a 32-bit interface, whose numbers mean other things.
inline constexpr std::uint16_t foreign_call = 1;

// The seccomp filter that stops a thread for its tracer: at each of the `watched_calls`, as it
// sends or takes a signal, as it makes a timer, and at the start of the calls of woken_calls.hpp.
// `traps_status` adds those of change_times.hpp.
[[nodiscard]] const sock_fprog& seccomp_filter(bool traps_status = false);
// Traps the calls that read or duplicate one descriptor.
[[nodiscard]] std::vector<sock_filter> descriptor_filter(int descriptor);

}  // namespace tocsin::snapshot::files
