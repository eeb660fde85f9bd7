// A monotonic clock that stands still from a save until its restore, on whichever host that is.
#pragma once

#include <chrono>

namespace tocsin::image::process_clock {

using Nanoseconds = std::chrono::nanoseconds;

// How far the host's monotonic clock is ahead of this one. Only restore() changes it.
inline Nanoseconds host_lead{};
inline Nanoseconds saved_at{};

[[nodiscard]] inline Nanoseconds now() {
  return std::chrono::steady_clock::now().time_since_epoch() - host_lead;
}

inline void save() { saved_at = now(); }
inline void restore() { host_lead += now() - saved_at; }

}  // namespace tocsin::image::process_clock
