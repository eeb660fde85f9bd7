#include "protocol/paths/path_monitor.hpp"

#include <algorithm>

#include "protocol/paths/thresholds.hpp"

namespace tocsin::protocol {
namespace {

Settings without_degree_limit(Settings settings) {
  settings.degree_limit.reset();
  return settings;
}

}  // namespace

PathMonitor::PathMonitor(const Settings& settings, const Overlay& overlay, Instant now,
                         CongestionCheck is_congested, std::span<const ViewChange> history)
    : settings_(settings),
      overlay_(overlay),
      surveyed_(without_degree_limit(settings), history),
      is_congested_(std::move(is_congested)),
      window_(thresholds::window(settings)),
      // The nodes of a job start together, and their tests would all meet in one queue.
      start_(now - thresholds::round *
                       static_cast<int>(index_of(settings.self) % settings.node_count) /
                       static_cast<int>(settings.node_count)),
      next_round_(now),
      hold_(settings),
      loss_test_allowed_(now),
      next_background_test_(
          now + thresholds::background_test_interval(settings) *
                    static_cast<int>(index_of(settings.self) % settings.node_count + 1) /
                    static_cast<int>(settings.node_count)),
      background_tests_begun_(index_of(settings.self)) {}

void PathMonitor::on_heartbeat_lost(Instant now, NodeId peer) {
  if (now < loss_test_allowed_) return;
  loss_test_allowed_ = now + thresholds::suspicious_delay;
  suspect(now, peer);
}

void PathMonitor::on_link_stalled(Instant now, NodeId peer, Instant since) {
  if (is_peer(peer)) stalled_links_.report(now, peer, since);
}

void PathMonitor::on_corrupt_record(Instant now, NodeId peer) {
  suspect(now, peer);
  if (tests_.contains(peer)) tests_.at(peer).path.on_corrupt_record(now);
}

void PathMonitor::set_workload(Instant now, const Workload& workload) {
  awaited_ = workload.awaited;
  std::erase_if(awaited_, [this](const auto& entry) { return !is_peer(entry.first); });
  on_same_machine_ = workload.on_same_machine;
  if (workload.is_port_busy) last_busy_ = now;
}

void PathMonitor::set_port_rate(Instant now, PortRate rate) {
  port_rate_ = rate;
  if (rate.total() >= thresholds::loaded_port_rate(tests_.size())) last_loaded_ = now;
}

void PathMonitor::on_tcp_test_ended(Instant now, NodeId peer, bool is_intact) {
  if (!is_intact) suspect(now, peer);
  spot_tests_.erase(peer);
  if (tests_.contains(peer)) tests_.at(peer).path.on_tcp_test_ended(now, is_intact);
}

void PathMonitor::on_segments_counted(Instant now, NodeId peer, SegmentCount segments) {
  if (tests_.contains(peer)) {
    tests_.at(peer).path.on_segments_counted(now, segments);
  } else if (100 * segments.lost > thresholds::bad_pair_loss * segments.sent) {
    suspect(now, peer);
  }
}

void PathMonitor::on_ping(Instant now, NodeId from, const PathPing& ping, Duration round_trip) {
  const bool may_join = ping.is_request && tests_.size() < thresholds::tests_max;
  if (!tests_.contains(from) && !may_join) return;
  Test& test = test_of(now, from);
  test.path.set_round_trip(round_trip);
  test.path.on_stamp(now, round_at(now), ping.stamp);
  if (ping.is_request) test.last_request = now;
  test.survey_hops = std::min(ping.survey_hops, thresholds::survey_hops_max);
}

void PathMonitor::on_probe(Instant now, NodeId from, const LossProbe& probe) {
  if (tests_.contains(from)) tests_.at(from).path.on_probe(now, round_at(now), probe);
}

void PathMonitor::on_view(const ViewChange& change) {
  surveyed_.apply(change);
  for (const Eviction& eviction : change.evictions) on_evicted(eviction.node);
}

void PathMonitor::on_evicted(NodeId node) {
  tests_.erase(node);
  // With only two nodes left, `place_blame` evicts one if their path is bad, having no other path
  // to compare it with. The results so far may reflect a fault of the whole network, so discard
  // them.
  if (overlay_.neighbors().size() == 1) tests_.clear();
  backoffs_.erase(node);
  awaited_.erase(node);
  stalled_links_.all().erase(node);
}

bool PathMonitor::advance(Instant now, Effects& out) {
  run_spot_tests(now, out);
  if (now < next_deadline()) return false;
  next_round_ = start_ + static_cast<Duration::rep>(round_at(now)) * thresholds::round;
  run_round(now, out);
  return true;
}

Instant PathMonitor::next_deadline() const {
  return tests_.empty() && stalled_links_.all().empty() ? Instant::max() : next_round_;
}

std::vector<PathReport> PathMonitor::reports(Instant now) const {
  std::vector<PathReport> reports;
  for (const auto& [peer, test] : tests_) {
    // Such a path does not pass the machine's port, and so must not clear it.
    if (std::ranges::count(on_same_machine_, peer) > 0 && !test.path.is_doubtful(now)) continue;
    if (test.is_active) reports.push_back(test.path.report(now, peer));
  }
  return reports;
}

PortLoad PathMonitor::load(Instant now) const {
  if (last_loaded_ < now - window_) return PortLoad::none;
  const bool was_futile =
      hold_.phase(now) == HoldPhase::futile && now < hold_.until() + 2 * window_;
  return was_futile ? PortLoad::despite_hold : PortLoad::loaded;
}

// What the node sends cannot overflow the queue in front of it.
bool PathMonitor::may_load_explain_trouble(Instant now) const {
  const auto lossy_inbound = static_cast<std::size_t>(std::ranges::count_if(
      tests_, [now](const auto& entry) { return entry.second.path.loses_inbound(now); }));
  const std::uint64_t rate =
      2 * lossy_inbound > tests_.size() ? port_rate_.received : port_rate_.total();
  return rate >= thresholds::loaded_port_rate(tests_.size());
}

bool PathMonitor::drops_tails(Instant now) const {
  LossMeter::TailDrop sum;
  for (const auto& [peer, test] : tests_) sum.add(test.path.tail_drop(now));
  return sum.shows_overflow();
}

bool PathMonitor::are_most_paths_doubtful(Instant now) const {
  const auto troubled = static_cast<std::size_t>(std::ranges::count_if(
      tests_, [now](const auto& entry) { return entry.second.path.is_doubtful(now); }));
  return 2 * troubled > tests_.size();
}

std::optional<NetworkWait> PathMonitor::longest_wait(Instant now) const {
  std::optional<NetworkWait> longest;
  const auto consider = [&](NodeId peer, Instant since) {
    if ((longest && longest->since <= since) || !holds_up_data(now, peer)) return;
    longest = {NetworkWait::Kind::data_link, peer, since};
  };
  for (const auto& [peer, stall] : stalled_links_.all()) consider(peer, stall.since);
  for (const auto& [peer, call_began] : awaited_) {
    if (!tests_.contains(peer)) continue;
    // Before the path can have gone bad, the call was only waiting for the other rank.
    const Duration unnoticed =
        thresholds::awaited_test_interval(settings_) + thresholds::suspicious_delay;
    consider(peer, std::max(call_began, tests_.at(peer).path.began() - unnoticed));
  }
  const auto bad = static_cast<std::size_t>(std::ranges::count_if(
      tests_, [now](const auto& entry) { return entry.second.path.looks_bad(now); }));
  if (longest && bad >= 2 && 2 * bad > tests_.size()) longest->kind = NetworkWait::Kind::network;
  return longest;
}

// Links stall and probes are lost on a sound path too, if it leads through a busy port.
bool PathMonitor::holds_up_data(Instant now, NodeId peer) const {
  const bool has_stalled_link = stalled_links_.all().contains(peer);
  if (!tests_.contains(peer)) return has_stalled_link && !is_busy(now);
  const Path& path = tests_.at(peer).path;
  if (path.is_blocked(now)) return true;
  if (is_busy(now) || (path.is_answering(now) && path.peer_stamp().is_busy)) return false;
  return has_stalled_link || path.peer_stamp().has_stalled_link || path.looks_bad(now);
}

// A single TCP test, which has its path suspected unless it passes soon. Heartbeats are small
// datagrams, so without these nobody would notice an idle spare's bad port, or a bad path on which
// a rank only waits to receive.
void PathMonitor::run_spot_tests(Instant now, Effects& out) {
  std::erase_if(spot_tests_, [&](const auto& entry) {
    const auto& [peer, began] = entry;
    const bool is_late = now - began >= thresholds::suspicious_delay;
    if (is_late) suspect(now, peer);
    return is_late;
  });
  const auto begin_test = [&](NodeId peer) {
    if (spot_tests_.try_emplace(peer, now).second) out.tcp_tests.push_back(peer);
  };
  const std::span<const NodeId> neighbors = overlay_.neighbors();
  if (now >= next_background_test_ && !neighbors.empty()) {
    next_background_test_ = now + thresholds::background_test_interval(settings_);
    begin_test(neighbors[background_tests_begun_++ % neighbors.size()]);
  }
  if (now < next_awaited_test_) return;
  for (const auto& [peer, call_began] : awaited_) {
    if (now - call_began < thresholds::suspicious_delay) continue;
    next_awaited_test_ = now + thresholds::awaited_test_interval(settings_);
    backoffs_.erase(peer);
    if (spot_tests_.size() < thresholds::tests_max) begin_test(peer);
  }
}

void PathMonitor::run_round(Instant now, Effects& out) {
  follow_stalled_links(now, out);
  for (auto& [peer, test] : tests_) review_suspicion(now, peer, test);

  const std::uint8_t hops = survey_hops(now);
  for (auto& [peer, test] : tests_) test.is_active = test.suspected_since.has_value();
  if (hops > 0) {
    for (const NodeId neighbor : surveyed_.neighbors()) test_of(now, neighbor).is_active = true;
  }
  std::erase_if(tests_, [now](const auto& entry) {
    return !entry.second.is_active && entry.second.last_request < now - thresholds::report_lifetime;
  });
  // A slow port overflows at a rate that `set_port_rate` takes for no load.
  const bool has_tail_drop = drops_tails(now);
  if (has_tail_drop && are_most_paths_doubtful(now)) last_loaded_ = now;
  if (hold_.phase(now) == HoldPhase::holding) {
    hold_.observe(now, may_load_explain_trouble(now), are_most_paths_doubtful(now), has_tail_drop);
  }
  is_tracing_ = std::ranges::any_of(
      tests_, [now](const auto& entry) { return entry.second.path.wants_tracing(now); });
  for (auto& [peer, test] : tests_) probe(now, peer, test, hops, out);
}

void PathMonitor::follow_stalled_links(Instant now, Effects& out) {
  stalled_links_.expire(now);
  for (auto& [peer, stall] : stalled_links_.all()) {
    backoffs_.erase(peer);
    suspect(now, peer);
    if (!tests_.contains(peer)) continue;
    Path& path = tests_.at(peer).path;
    const Duration fatal = path.may_be_backing_off(now) ? thresholds::fatal_backoff_min(settings_)
                                                        : thresholds::fatal_stall_min(settings_);
    path.on_link_stalled(stall.last_report, stall.since, stall.while_answering >= fatal);
    // A peer that does not answer is subject to the stall timeout instead, which may be infinite.
    if (path.is_answering(now)) stall.while_answering += thresholds::round;
    if (stall.while_answering >= settings_.outage_timeout) {
      stall.while_answering = 0s;
      out.outage = peer;
    }
  }
}

void PathMonitor::suspect(Instant now, NodeId peer) {
  if (!is_peer(peer)) return;
  if (backoffs_.contains(peer) && now < backoffs_.at(peer).until) return;
  const auto is_suspect = [now](const auto& entry) {
    return entry.second.suspected_since && !entry.second.path.looks_good(now);
  };
  if (std::ranges::count_if(tests_, is_suspect) >= thresholds::suspects_max) return;
  Test& test = test_of(now, peer);
  if (!test.suspected_since) test.suspected_since = now;
}

void PathMonitor::review_suspicion(Instant now, NodeId peer, Test& test) {
  if (test.path.looks_good(now)) backoffs_.erase(peer);
  if (awaited_.contains(peer)) test.path.on_used(now);
  if (!test.suspected_since) return;
  const Duration age = now - *test.suspected_since;
  if (stalled_links_.all().contains(peer) || awaited_.contains(peer)) {
    test.suspected_since = now;
  } else if (test.path.looks_good(now) || test.path.is_congested(now) ||
             (!test.path.is_answering(now) && !test.path.was_bad_before_silence(now) &&
              age >= thresholds::report_lifetime)) {
    test.suspected_since.reset();
  } else if (age >= thresholds::inconclusive_windows_max * window_) {
    test.suspected_since.reset();
    Backoff& backoff = backoffs_[peer];
    backoff.length = std::clamp<Duration>(
        2 * backoff.length, std::min(window_, thresholds::backoff_max), thresholds::backoff_max);
    backoff.until = now + backoff.length;
  }
}

// The hop count falls at each node, so a survey dies out once its origin stops requesting it.
std::uint8_t PathMonitor::survey_hops(Instant now) const {
  int hops = 0;
  for (const auto& [peer, test] : tests_) {
    const bool looks_bad = test.path.looks_bad(now) || test.path.was_bad_before_silence(now);
    if (test.suspected_since && looks_bad) return thresholds::survey_hops_max;
    if (test.last_request >= now - thresholds::report_lifetime)
      hops = std::max(hops, test.survey_hops - 1);
  }
  return static_cast<std::uint8_t>(hops);
}

void PathMonitor::probe(Instant now, NodeId peer, Test& test, std::uint8_t hops, Effects& out) {
  // A very lossy port can miss the proposer's order for seconds, but some probe gets through.
  const bool peer_holds = test.path.peer_stamp().hold == HoldPhase::holding;
  const bool has_begun = !std::exchange(test.peer_holds, peer_holds) && peer_holds;
  if (has_begun && hold_.obey(now, HoldOrder::begin)) out.joined_hold = true;
  test.path.on_round(now, hold_.phase(now), is_congested_(peer), is_tracing_);
  RoundStamp stamp = test.path.stamp(now, round_at(now));
  stamp.is_busy = is_busy(now);
  stamp.has_stalled_link = stalled_links_.all().contains(peer);
  out.pings.emplace_back(peer, PathPing{stamp, test.is_active, hops});
  if (test.path.is_congested(now)) return;
  const std::uint8_t length = test.path.train_length(now);
  for (std::uint8_t index = 0; index < length; ++index) {
    out.probes.emplace_back(peer, LossProbe{stamp, index, length});
  }
  if (length > 0 && test.path.peer_stamp().wants_full_size) {
    out.probes.emplace_back(peer, LossProbe{.stamp = stamp, .padding = Bytes(1)});
  }
  if (test.is_active && test.path.take_tcp_test(now)) out.tcp_tests.push_back(peer);
}

PathMonitor::Test& PathMonitor::test_of(Instant now, NodeId peer) {
  return tests_.try_emplace(peer, Test{Path(now, round_at(now), settings_)}).first->second;
}

// Counts from 1.
std::uint64_t PathMonitor::round_at(Instant now) const {
  return static_cast<std::uint64_t>((now - start_) / thresholds::round) + 1;
}

}  // namespace tocsin::protocol
