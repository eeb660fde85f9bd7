// The failure detector's fixed times. When a node falls silent, two of its witnesses (the neighbors
// that monitor it) miss a heartbeat within 0.25 s, and all of them within 1 s. With the default
// pause tolerance of 3 s, the suspicions of the first two time out within 4.05 s of the silence.
#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "protocol/settings.hpp"

namespace tocsin::protocol::timing {

// Each tick sends heartbeats to a share of the neighbors. So every link carries at least one a
// second, and in every tick some witness expects one.
inline constexpr Duration tick = 250ms;
inline constexpr int ticks_per_heartbeat_max = 4;

// How long overdue a neighbor is when each step is taken.
inline constexpr Duration probe_after = 100ms;
inline constexpr Duration kernel_probe_after = 250ms;
inline constexpr Duration first_answer_within = 300ms;
// Any sooner, and a single lost heartbeat would often make a neighbor late.
inline constexpr Duration late_after = 400ms;
inline constexpr Duration suspect_after = 1s;

inline constexpr Duration probe_interval = 100ms;
// An isolated node restarts its timeouts at the first answer, so it has no deadline to meet. If all
// nodes are isolated, their probes may be waiting in queues that they would only lengthen.
inline constexpr Duration isolated_probe_interval = 500ms;
// A frozen agent never calls accept(), so TCP probes must be too rare to fill its listen backlog.
inline constexpr Duration kernel_probe_interval = 1s;

// Added to the pause tolerance, so that a resumed node's reply can cross a slow and lossy link.
inline constexpr Duration answer_margin = 800ms;

// Promise 6's delay, one way. Up to this much, a witness makes up for a slow network in two ways.
inline constexpr Duration tolerated_delay = 200ms;
// A part of the margin passes while the suspicion travels to the proposer, which keeps asking the
// suspect itself. So the witness leaves that part out.
[[nodiscard]] inline Duration margin_for(Duration delay) { return answer_margin - delay; }
// It asks for a ballot this long before the pause tolerance has passed, so that the request and the
// prepare phase are over by then.
[[nodiscard]] inline Duration ballot_lead(Duration delay) { return 3 * delay; }

// If the detector runs this late, this node has itself been paused. After `lag_min` it discounts
// the lost time, and after `stall_min` it restarts its timeouts.
inline constexpr Duration lag_min = 50ms;
inline constexpr Duration stall_min = 1s;

// A peer that repeats an older echo no longer hears us.
[[nodiscard]] inline Duration echo_age_max(const Settings& settings) {
  return ticks_per_heartbeat_max * tick + std::max<Duration>(600ms, settings.pause_tolerance / 5);
}

// From the first missed heartbeat until the suspicion times out.
[[nodiscard]] inline Duration silence_limit(const Settings& settings) {
  return settings.pause_tolerance + answer_margin;
}

// From the end of a node's lease until its eviction, at the least. Its supervisor stops its
// processes in this time, which also covers the drift of clocks.
inline constexpr Duration stop_margin = answer_margin / 2;

// A silent node's lease ends `stop_margin` before the suspicions of it time out. Under a short
// pause tolerance it is longer, so that a busy node does not keep losing it, and the eviction waits
// for it. That still comes within 2 s of the tolerance.
[[nodiscard]] inline Duration lease_length(const Settings& settings) {
  return std::max<Duration>(silence_limit(settings) - stop_margin,
                            std::min<Duration>(2s, settings.pause_tolerance + 1250ms));
}
// See leases/lease.hpp. It makes up for the time that a neighbor takes to tell of its own lease.
inline constexpr Duration second_hand_slack = 500ms;

// An eviction needs two witnesses, so each tick sends heartbeats to at least two neighbors. The
// shortest leases need two heartbeats a second on every link.
[[nodiscard]] inline int ticks_per_heartbeat(const Settings& settings, std::size_t neighbor_count) {
  return std::clamp(static_cast<int>(neighbor_count / 2), 1,
                    lease_length(settings) < 2s ? 2 : ticks_per_heartbeat_max);
}

}  // namespace tocsin::protocol::timing
