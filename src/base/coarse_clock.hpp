#pragma once

#include <ctime>

#include "base/time.hpp"

namespace tocsin {

// `Clock::now()` as of the kernel's last tick, a few milliseconds ago at most. It is cheap enough
// to read for every message.
[[nodiscard]] inline Instant coarse_now() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  return Instant(std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec));
}

}  // namespace tocsin
