#pragma once

#include <ctime>

#include "base/time.hpp"

namespace tocsin {

// What a process that is restored on another host adds to its monotonic clocks.
inline Duration coarse_clock_shift{};

// `Clock::now()` as of the kernel's last tick, a few milliseconds ago at most. It is cheap enough
// to read for every message. It is always the host's, so a rank can compare it with its agent's.
[[nodiscard]] inline Instant coarse_now() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  return Instant(std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec) -
                 coarse_clock_shift);
}

}  // namespace tocsin
