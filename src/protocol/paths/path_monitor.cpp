#include "protocol/paths/path_monitor.hpp"

#include <algorithm>

#include "protocol/paths/timing.hpp"

namespace tocsin::protocol {
namespace {

// When every link of a large job stalls, a few paths tell as much as all would.
constexpr std::ptrdiff_t suspects_max = 8;
constexpr std::size_t tests_max = 96;

// Over twice the diameter of the overlay at 10,000 nodes.
constexpr std::uint8_t survey_hops_max = 12;
constexpr Duration request_lifetime = 1500ms;

constexpr Duration background_test_timeout = 2s;
constexpr Duration loss_test_interval = 2s;
constexpr Duration silent_suspect_lifetime = 3s;
constexpr int inconclusive_windows_max = 4;
constexpr Duration backoff_max = 10min;

}  // namespace

PathMonitor::PathMonitor(const Settings& settings, const Overlay& overlay, Instant now)
    : settings_(settings),
      overlay_(overlay),
      window_(timing::path_window(settings)),
      start_(now),
      next_round_(now),
      hold_(settings),
      loss_test_allowed_(now),
      next_background_test_(now + timing::background_test_interval(settings)),
      background_tests_begun_(index_of(settings.self)) {}

void PathMonitor::on_heartbeat_lost(Instant now, NodeId peer) {
  if (now < loss_test_allowed_) return;
  loss_test_allowed_ = now + loss_test_interval;
  suspect(now, peer);
}

void PathMonitor::on_link_stalled(Instant now, NodeId peer, Instant since) {
  if (peer != settings_.self && overlay_.contains(peer)) stalled_links_.report(now, peer, since);
}

void PathMonitor::on_tcp_test_ended(Instant now, NodeId peer, bool is_intact) {
  if (!is_intact) suspect(now, peer);
  if (background_test_ && background_test_->peer == peer) background_test_.reset();
  if (tests_.contains(peer)) tests_.at(peer).path.on_tcp_test_ended(now, is_intact);
}

void PathMonitor::on_ping(Instant now, NodeId from, const PathPing& ping) {
  const bool may_join = ping.is_request && tests_.size() < tests_max;
  if (!tests_.contains(from) && !may_join) return;
  Test& test = test_of(now, from);
  test.path.on_stamp(now, round_at(now), ping.stamp);
  if (ping.is_request) test.last_request = now;
  test.survey_hops = std::min(ping.survey_hops, survey_hops_max);
}

void PathMonitor::on_probe(Instant now, NodeId from, const LossProbe& probe) {
  if (tests_.contains(from)) tests_.at(from).path.on_probe(now, round_at(now), probe);
}

void PathMonitor::on_evicted(NodeId node) {
  tests_.erase(node);
  // With only two nodes left, `place_blame` evicts one if their path is bad, having no other path
  // to compare it with. The results so far may reflect a fault of the whole network, so discard
  // them.
  if (overlay_.neighbors().size() == 1) tests_.clear();
  degraded_since_.reset();
  backoffs_.erase(node);
  stalled_links_.forget(node);
}

bool PathMonitor::advance(Instant now, Effects& out) {
  run_background_test(now, out);
  if (now < next_deadline()) return false;
  next_round_ = start_ + static_cast<Duration::rep>(round_at(now)) * timing::path_round;
  run_round(now, out);
  return true;
}

Instant PathMonitor::next_deadline() const {
  return tests_.empty() && stalled_links_.joined().empty() ? Instant::max() : next_round_;
}

std::vector<PathReport> PathMonitor::reports(Instant now) const {
  std::vector<PathReport> reports;
  for (const auto& [peer, test] : tests_) {
    if (test.is_active) reports.push_back(test.path.report(now, peer));
  }
  return reports;
}

std::optional<Instant> PathMonitor::degraded_since() const {
  return degraded_since_ && last_stall_ >= *degraded_since_ ? degraded_since_ : std::nullopt;
}

// Heartbeats are small datagrams, so without this an idle spare's bad port would go unnoticed.
void PathMonitor::run_background_test(Instant now, Effects& out) {
  if (background_test_ && now - background_test_->began >= background_test_timeout) {
    suspect(now, std::exchange(background_test_, {})->peer);
  }
  const std::span<const NodeId> neighbors = overlay_.neighbors();
  if (now < next_background_test_ || neighbors.empty()) return;
  next_background_test_ = now + timing::background_test_interval(settings_);
  background_test_ = {neighbors[background_tests_begun_++ % neighbors.size()], now};
  out.tcp_tests.push_back(background_test_->peer);
}

void PathMonitor::run_round(Instant now, Effects& out) {
  follow_stalled_links(now, out);
  for (auto& [peer, test] : tests_) review_suspicion(now, peer, test);

  const std::uint8_t hops = survey_hops(now);
  for (auto& [peer, test] : tests_) test.is_active = test.suspected_since.has_value();
  if (hops > 0) {
    for (const NodeId neighbor : overlay_.neighbors()) test_of(now, neighbor).is_active = true;
  }
  std::erase_if(tests_, [now](const auto& entry) {
    return !entry.second.is_active && entry.second.last_request < now - request_lifetime;
  });
  track_degradation(now);
  for (auto& [peer, test] : tests_) probe(now, peer, test, hops, out);
}

void PathMonitor::follow_stalled_links(Instant now, Effects& out) {
  stalled_links_.expire(now);
  for (auto& [peer, stall] : stalled_links_.all()) {
    backoffs_.erase(peer);
    suspect(now, peer);
    if (!tests_.contains(peer)) continue;
    Path& path = tests_.at(peer).path;
    path.on_link_stalled(stall.last_report, stall.since);
    // A peer that does not answer is subject to the stall timeout instead, which may be infinite.
    if (path.is_answering(now)) stall.while_answering += timing::path_round;
    if (stall.while_answering >= settings_.outage_timeout) {
      stall.while_answering = 0s;
      out.outage = peer;
    }
  }
}

void PathMonitor::track_degradation(Instant now) {
  const auto bad = static_cast<std::size_t>(std::ranges::count_if(
      tests_, [now](const auto& entry) { return entry.second.path.looks_bad(now); }));
  if (bad < std::min<std::size_t>(2, overlay_.neighbors().size()) || 2 * bad <= tests_.size()) {
    degraded_since_.reset();
  } else if (!degraded_since_) {
    // It takes about this long to tell that a path is bad.
    degraded_since_ = now - 2s;
  }
  if (!stalled_links_.all().empty()) last_stall_ = now;
}

void PathMonitor::suspect(Instant now, NodeId peer) {
  if (peer == settings_.self || !overlay_.contains(peer)) return;
  if (backoffs_.contains(peer) && now < backoffs_.at(peer).until) return;
  const auto is_suspect = [](const auto& entry) {
    return entry.second.suspected_since.has_value();
  };
  if (std::ranges::count_if(tests_, is_suspect) >= suspects_max) return;
  Test& test = test_of(now, peer);
  if (!test.suspected_since) test.suspected_since = now;
}

void PathMonitor::review_suspicion(Instant now, NodeId peer, Test& test) {
  if (test.path.looks_good(now)) backoffs_.erase(peer);
  if (!test.suspected_since) return;
  const Duration age = now - *test.suspected_since;
  if (stalled_links_.all().contains(peer)) {
    test.suspected_since = now;
  } else if (test.path.looks_good(now) ||
             (!test.path.is_answering(now) && age >= silent_suspect_lifetime)) {
    test.suspected_since.reset();
  } else if (age >= inconclusive_windows_max * window_) {
    test.suspected_since.reset();
    Backoff& backoff = backoffs_[peer];
    backoff.length =
        std::clamp<Duration>(2 * backoff.length, std::min(window_, backoff_max), backoff_max);
    backoff.until = now + backoff.length;
  }
}

// The hop count falls at each node, so a survey dies out once its origin stops requesting it.
std::uint8_t PathMonitor::survey_hops(Instant now) const {
  int hops = 0;
  for (const auto& [peer, test] : tests_) {
    if (test.suspected_since && test.path.looks_bad(now)) return survey_hops_max;
    if (test.last_request >= now - request_lifetime) hops = std::max(hops, test.survey_hops - 1);
  }
  return static_cast<std::uint8_t>(hops);
}

void PathMonitor::probe(Instant now, NodeId peer, Test& test, std::uint8_t hops,
                        Effects& out) const {
  test.path.set_hold_phase(hold_.phase(now));
  const RoundStamp stamp = test.path.stamp(now, round_at(now));
  out.pings.emplace_back(peer, PathPing{stamp, test.is_active, hops});
  const std::uint8_t length = test.path.train_length(now);
  for (std::uint8_t index = 0; index < length; ++index) {
    out.probes.emplace_back(peer, LossProbe{stamp, index, length});
  }
  if (test.is_active && test.path.take_tcp_test(now)) out.tcp_tests.push_back(peer);
}

PathMonitor::Test& PathMonitor::test_of(Instant now, NodeId peer) {
  return tests_.try_emplace(peer, Test{Path(now, round_at(now), window_)}).first->second;
}

// Counts from 1.
std::uint64_t PathMonitor::round_at(Instant now) const {
  return static_cast<std::uint64_t>((now - start_) / timing::path_round) + 1;
}

}  // namespace tocsin::protocol
