#pragma once

#include <chrono>
#include <cstdint>

namespace tocsin {

using Clock = std::chrono::steady_clock;
using Instant = Clock::time_point;
using Duration = Clock::duration;

using namespace std::chrono_literals;

// Nanoseconds since 1970. It may be set back, and differs from machine to machine.
[[nodiscard]] inline std::int64_t wall_clock_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace tocsin
