// A clock that stands still from a save until its restore, as the process's timers do.
#pragma once

#include <chrono>

namespace tocsin::image::running_clock {

using Nanoseconds = std::chrono::nanoseconds;

inline Nanoseconds time_stood_still{};
inline Nanoseconds saved_at{};
inline unsigned restore_count = 0;

[[nodiscard]] inline Nanoseconds now() {
  return std::chrono::steady_clock::now().time_since_epoch() - time_stood_still;
}

inline void save() { saved_at = now(); }

inline void restore() {
  time_stood_still += now() - saved_at;
  ++restore_count;
}

}  // namespace tocsin::image::running_clock
