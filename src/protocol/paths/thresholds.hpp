// Every number by which a path is tested and judged, with its reason. By default even an idle
// node's bad port is noticed within 7 s, all nodes are testing 3 s later, and after one window of
// 8 s the port's node is evicted. A lossy port first gets a hold of 6 s.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.hpp"
#include "protocol/settings.hpp"

namespace tocsin::protocol::thresholds {

// Loss, in percent.

// Promise 6 tolerates this much, and promise 15 evicts for 25%.
inline constexpr int tolerated_loss = 10;
// A path is good up to this, which leaves room for the noise in measuring the tolerated loss.
inline constexpr int good_loss_max = 12;
// A port is bad from here on: halfway between what must be tolerated and what must not.
inline constexpr int bad_port_loss = 17;
// A pair is bad from here on: well above the 19% between two ports that each lose the tolerated
// 10%.
inline constexpr int bad_pair_loss = 27;
// If the median node's best path loses more, the network is too lossy for any comparison.
inline constexpr int baseline_loss_max = 2 * tolerated_loss;

// Probes.

// A path under test carries a ping and a train of probes in each round.
inline constexpr Duration round = 250ms;
inline constexpr std::uint8_t train_length = 16;
// On a path that has lost nothing, this is just enough to notice that loss has begun.
inline constexpr std::uint8_t short_train_length = 2;
// A train is counted only after this long, since the 200 ms of promise 6 may come as jitter.
inline constexpr Duration train_spread_max = 400ms;
// The fewest probes from which a rate of loss is believed.
inline constexpr int samples_min = 3 * train_length;
// A peer answers if no more than two rounds in a row went unanswered.
inline constexpr Duration answer_gap_max = 3 * round + 50ms;

// TCP tests.

inline constexpr Duration tcp_test_interval = 1s;
// Time for a few retransmissions over a slow and lossy path.
inline constexpr Duration tcp_test_timeout = 4s;
// A test that had to send segments again counts them after this long, when any that were only late
// have been acknowledged too.
inline constexpr Duration segment_count_delay = 1s;
// Fewer tests than this in a window could be mostly corrupt by chance.
inline constexpr std::size_t corruption_tests_min = 12;
// Corruption that stops records of 1 MiB may hit only one test in 30. One end of such a link is
// cleared when it is this unlikely that its other paths have passed all their tests by chance,
// which at that rate takes this many.
inline constexpr double clearing_chance_max = 0.001;
inline constexpr int clearing_tests_max = 200;

// Suspicion, which only decides what is tested.

// Nothing that is healthy takes this long: a TCP test, an acknowledgement, or the echo of a ping.
inline constexpr Duration suspicious_delay = 2s;
// Stalls and requests for tests are repeated each second, so one this old has been withdrawn.
inline constexpr Duration report_lifetime = 2500ms;
// When every link of a large job stalls, a few paths tell as much as all would.
inline constexpr std::ptrdiff_t suspects_max = 8;
// Bounds the work of a node that all the others suspect.
inline constexpr std::size_t tests_max = 96;
// Over twice the diameter of the overlay at 10,000 nodes.
inline constexpr std::uint8_t survey_hops_max = 12;
// A bad path that the job does not use is tested for this many windows, and then less and less
// often.
inline constexpr int inconclusive_windows_max = 4;
inline constexpr Duration backoff_max = 10min;

// How often a node tests TCP to one neighbor when nothing is known to be wrong.
[[nodiscard]] inline Duration background_test_interval(const Settings& settings) {
  return settings.pause_tolerance + 2s;
}
// How often it tests TCP to the nodes that a long call waits for. All nodes of a large job may wait
// for the same one, which must get no more than 50 tests a second.
[[nodiscard]] inline Duration awaited_test_interval(const Settings& settings) {
  return std::max<Duration>(3s, static_cast<int>(settings.node_count) * 20ms);
}

// Blame.

// How long a path must be bad, and others good, before a node is blamed. It is over twice the pause
// tolerance, so that no tolerated pause fills half of it.
[[nodiscard]] inline Duration window(const Settings& settings) {
  return std::max<Duration>(4s, 2 * settings.pause_tolerance + 2s);
}
// A data link that is stuck on a path whose tests pass gets the time to reconnect twice, since a
// new connection may take a working route. Loss of half the tolerated rate may be what made it
// stick.
inline constexpr Duration stuck_link_min = 10s;
inline constexpr int stalling_loss_min = tolerated_loss / 2;
// Light loss slows TCP in proportion to the round trip. With these two it still carries 600 kB/s,
// so a record of 1 MiB takes 2 s, and a link that delivers none in `stuck_link_min` is not merely
// slow.
inline constexpr int light_loss_max = 2;
inline constexpr Duration short_round_trip = 20ms;
// The few segments of the TCP tests may show such loss as this little.
inline constexpr int segment_loss_min = 3;
// Loss or load can stall a sound link for long, so it gets all the time that there is. After this
// the outage timeout would soon end the job, which is worse than any eviction.
[[nodiscard]] inline Duration fatal_stall_min(const Settings& settings) {
  return std::max(2 * stuck_link_min, settings.outage_timeout - 3 * window(settings));
}
// A link that is only sitting out its backoff gets all but the time that an eviction takes.
[[nodiscard]] inline Duration fatal_backoff_min(const Settings& settings) {
  return std::max(fatal_stall_min(settings), settings.outage_timeout - window(settings) / 2);
}
// A link doubles its wait with each try. So after a fault it may wait for as long as that had
// stalled it, and this much more: for its first interval, and to connect.
inline constexpr Duration backoff_slack = 6s;
// After a longer silence of the peer, what was known of the path is out of date.
[[nodiscard]] inline Duration silence_max(const Settings& settings) {
  return settings.pause_tolerance + 1s;
}
// When a silence ends, a TCP test may need this long to start and to pass.
inline constexpr Duration test_restart_time = 1s;
// And this many round trips: to hear of the end, to connect, and to pass its block both ways.
inline constexpr int test_round_trips = 6;
// Paths are compared again after this many ports, which any checkpoint survives.
inline constexpr std::size_t ports_per_view_max = 2;

// How long a path in use stays bad before nodes are evicted as a last resort. A network often heals
// within a minute, and the eviction must come well before the outage timeout ends the job.
[[nodiscard]] inline Duration patience(const Settings& settings) {
  return std::min<Duration>(45s, settings.outage_timeout - 3 * window(settings));
}

// Load (traffic_hold.hpp).

// What the kernels have already taken gets 2 s to drain. A third of a window on an idle network
// then clears a sound port, and the reports of that need 1 s more.
[[nodiscard]] inline Duration hold_length(const Settings& settings) {
  return 3s + window(settings) / 3;
}
// Time for the results of a hold to reach the proposer, and for the job to get on a little.
inline constexpr Duration hold_gap_min = 2s;
// A port that moves this many bytes a second carries more than the tests of that many paths.
[[nodiscard]] inline std::uint64_t loaded_port_rate(std::size_t paths) {
  return (128 + 80 * paths) << 10;
}
// Trains show an overflow if their tails lose this many standard deviations more than their heads.
// A lossy port passes for a full one in one hold of 30,000, and then goes after the next.
inline constexpr int tail_drop_deviations = 4;
// A port that moves this many bytes a second is busy: twice what a survey's own tests add up to.
inline constexpr std::uint64_t busy_port_rate = 2 << 20;
// That excuses a slow link only if the job itself moves this much there. Otherwise the job is
// waiting.
inline constexpr std::uint64_t busy_job_rate = busy_port_rate / 4;
// A port counts as busy for this long afterwards, which spans a hold and is less than a long wait.
inline constexpr Duration busy_port_memory = 8s;

}  // namespace tocsin::protocol::thresholds
