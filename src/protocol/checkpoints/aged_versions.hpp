// Decides which older checkpoints of a protected job stay on disk for their age alone.
//
// A job may be doomed long before anything shows it: a solver that will never converge, or a rank
// that has noted a signal and will die of it. The fallbacks of fallbacks.hpp are then doomed too.
// So two more versions stay. Once the younger has reached a certain age, the newest version joins
// them and the older goes. That age doubles each time, so a run keeps those of minutes 0 and 10,
// then 10 and 30, then 30 and 70.
//
// They must never cost the job its room, so any node may give them up (Watermarks::aged_floor).
// See journal/fallback-checkpoints.md.
#pragma once

#include <tuple>
#include <vector>

#include "base/time.hpp"
#include "protocol/checkpoints/version.hpp"

namespace tocsin::checkpoints {

struct Watermarks;

inline constexpr Duration aged_interval_min = 10min;

struct AgedVersions {
  Stamp chosen = 0;            // When the youngest was added. It orders the root's decisions.
  std::vector<Flush> flushes;  // Oldest first.

  friend auto operator<=>(const AgedVersions&, const AgedVersions&) = default;
  static auto fields(auto& self) { return std::tie(self.chosen, self.flushes); }
};

// What `watermarks.aged` is to become, if `candidate` may be added at the time of day `now`.
[[nodiscard]] AgedVersions choose_aged(const Watermarks& watermarks, const Flush& candidate,
                                       Stamp now);

}  // namespace tocsin::checkpoints
