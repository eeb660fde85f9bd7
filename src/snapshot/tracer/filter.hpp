#pragma once

#include <linux/filter.h>

#include <cstdint>
#include <vector>

#include "snapshot/files/messages.hpp"

namespace tocsin::snapshot::files {

// The data of the trap for any call by a 32-bit interface, whose numbers mean other things.
inline constexpr std::uint16_t foreign_call = 1;
// That for a dup, dup2 or dup3 which only descriptor_swaps.hpp has to see.
inline constexpr std::uint16_t plain_swap = 2;
// That of `open_status_filter`.
inline constexpr std::uint16_t open_status = 4;

// The seccomp filter that stops a thread for its tracer: at each of the `watched_calls`, as it
// looks up a path, as it sends or takes a signal, as it makes a timer, at the start of the calls of
// woken_calls.hpp, and as it uses one of the inherited descriptors.
[[nodiscard]] std::vector<sock_filter> seccomp_filter(const Settings& settings, ExtraTraps extra);

// One more filter, which stops `fstat` in all its forms. See link_counts.hpp.
[[nodiscard]] std::vector<sock_filter> open_status_filter();
// One that stops `munmap`. See writer_syncs.hpp.
[[nodiscard]] std::vector<sock_filter> unmapping_filter();
// Two more, for answered_lookups.hpp. The first stops the calls that a restored process makes in
// place of its program's `stat`, and the second each private mapping of a file.
[[nodiscard]] std::vector<sock_filter> translated_status_filter();
[[nodiscard]] std::vector<sock_filter> private_mapping_filter();

}  // namespace tocsin::snapshot::files
