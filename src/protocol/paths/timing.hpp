// The times of path tests. By default even an idle node's bad port is noticed within 7 s, all
// nodes are testing 3 s later, and after one window of 8 s the port's node is evicted.
#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "protocol/settings.hpp"

namespace tocsin::protocol::timing {

// A path under test carries a ping and a train of probes in each round.
inline constexpr Duration path_round = 250ms;
inline constexpr Duration tcp_test_interval = 1s;
inline constexpr Duration tcp_test_timeout = 4s;

// A stalled link is reported about once a second, for as long as the stall lasts.
inline constexpr Duration stall_report_lifetime = 2500ms;

// How long a path must be bad, and others good, before a node is blamed. It is over twice the pause
// tolerance, so that no tolerated pause fills half of it.
[[nodiscard]] inline Duration path_window(const Settings& settings) {
  return std::max<Duration>(4s, 2 * settings.pause_tolerance + 2s);
}

// How long the job's traffic is held back at most (traffic_hold.hpp). What the kernels have already
// taken gets 2 s to drain. A third of a window on an idle network then clears a sound port, and the
// reports of that need 1 s more. A port that loses nothing when idle is cleared within a second.
[[nodiscard]] inline Duration hold_length(const Settings& settings) {
  return 3s + path_window(settings) / 3;
}

// Time for the results of a hold to reach the proposer, and for the job to get on a little.
inline constexpr Duration hold_gap_min = 2s;

// How often a node tests TCP to one neighbor when nothing is known to be wrong.
[[nodiscard]] inline Duration background_test_interval(const Settings& settings) {
  return settings.pause_tolerance + 2s;
}

}  // namespace tocsin::protocol::timing
