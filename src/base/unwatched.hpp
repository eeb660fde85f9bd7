// Under --protect every `write` stops for the node's tracer, since its filter cannot tell a file
// from an eventfd. The library's own wake-ups are too frequent for that, and carry a mark.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace tocsin {

// It goes in the sixth argument, which `write` does not use. The fifth repeats the descriptor, so
// a mark that is left in a register lets no write to another descriptor pass.
inline constexpr std::uint32_t unwatched_mark = 0x7c51'9e3d;

inline void signal_eventfd(int eventfd) {
  const std::uint64_t increment = 1;
  ::syscall(SYS_write, eventfd, &increment, sizeof increment, 0, eventfd, unwatched_mark);
}

}  // namespace tocsin
