#include "protocol/detector/failure_detector.hpp"

#include <algorithm>

#include "protocol/detector/timing.hpp"

namespace tocsin::protocol {
namespace {

using std::chrono::milliseconds;

// A non-neighbor sends no regular heartbeats, so it is probed again this long after each reply.
constexpr Duration non_neighbor_interval = 1s;

template <typename Count>
Count milliseconds_in(Duration duration) {
  return static_cast<Count>(std::chrono::duration_cast<milliseconds>(duration).count());
}

}  // namespace

FailureDetector::FailureDetector(const Settings& settings, std::span<const NodeId> neighbors,
                                 Instant now)
    : settings_(settings), start_(now), next_tick_(now), last_running_(now) {
  on_neighbors_changed(now, neighbors);
}

void FailureDetector::on_neighbors_changed(Instant now, std::span<const NodeId> neighbors) {
  notice_own_stall(now);
  ticks_per_heartbeat_ = timing::ticks_per_heartbeat(settings_, neighbors.size());
  std::vector<Neighbor> next;
  for (const NodeId node : neighbors) {
    const Neighbor* known = find(node);
    const auto successor = successors_.extract(node);
    next.push_back(known ? *known
                         : Neighbor{successor ? successor.mapped() : PeerMonitor(node, now)});
    next.back().ticks_to_heartbeat = static_cast<int>(next.size()) % ticks_per_heartbeat_;
  }
  neighbors_ = std::move(next);
}

void FailureDetector::on_successors_changed(Instant now, std::span<const NodeId> successors) {
  std::erase_if(successors_, [&](const auto& each) {
    return !std::ranges::binary_search(successors, each.first);
  });
  for (const NodeId node : successors) {
    successors_.try_emplace(node, node, now - timing::probe_after);
  }
}

bool FailureDetector::on_heartbeat(Instant now, NodeId from, const Heartbeat& heartbeat,
                                   Duration congestion) {
  notice_own_stall(now);
  Neighbor* neighbor = find(from);
  if (!neighbor) {
    on_non_neighbor(now, from, heartbeat, congestion);
    return false;
  }
  neighbor->lost_heartbeat |= neighbor->monitor.follows_gap(heartbeat);
  const bool is_new_echo = neighbor->monitor.has_new_echo(heartbeat);
  if (!neighbor->monitor.on_heartbeat(now, heartbeat)) return false;
  PeerMonitor& monitor = neighbor->monitor;
  neighbor->wants_answer |= heartbeat.wants_answer;

  const std::optional<Instant> echoed = echoed_by(now, heartbeat);
  if (!echoed) return false;
  // The neighbor has received none of our replies for `late_after`, which is the same evidence as
  // if our own probes had gone unanswered for that long.
  if (monitor.is_deaf(now)) {
    monitor.on_stale_echo(now - timing::late_after + congestion);
    return false;
  }
  if (!is_new_echo && now - *echoed > timing::echo_age_max(settings_)) {
    monitor.on_stale_echo(now + congestion);
    return false;
  }

  // If we were isolated, or a timed-out suspect is back, the network is healing. Give the other
  // neighbors a full timeout to come back too.
  const std::optional<Suspicion> suspicion = monitor.suspicion(now, settings_);
  if (isolated_ || (suspicion && suspicion->has_timed_out())) restart_clocks(now);
  monitor.on_round_trip(now + milliseconds(heartbeat.next_in) + congestion);
  return is_new_echo || !monitor.is_asking();
}

void FailureDetector::set_delay(NodeId node, Duration delay) {
  if (Neighbor* neighbor = find(node)) {
    neighbor->monitor.set_delay(std::min(delay, timing::tolerated_delay));
  }
}

void FailureDetector::on_non_neighbor(Instant now, NodeId from, const Heartbeat& heartbeat,
                                      Duration congestion) {
  if (heartbeat.wants_answer) {
    for_non_neighbors_.emplace_back(from, Heartbeat{.echo = heartbeat.sent});
  }
  const auto successor = successors_.find(from);
  if (successor == successors_.end() || !successor->second.on_heartbeat(now, heartbeat)) return;
  const std::optional<Instant> echoed = echoed_by(now, heartbeat);
  if (echoed && now - *echoed <= timing::echo_age_max(settings_) + congestion) {
    successor->second.on_round_trip(now + non_neighbor_interval + congestion);
  }
}

std::optional<Instant> FailureDetector::echoed_by(Instant now, const Heartbeat& heartbeat) const {
  if (heartbeat.echo > milliseconds_in<std::uint64_t>(now - start_)) return std::nullopt;
  return start_ + milliseconds(heartbeat.echo);
}

bool FailureDetector::on_probe_result(Instant now, NodeId node, ProbeResult result) {
  notice_own_stall(now);
  if (successors_.contains(node)) successors_.at(node).on_probe_result(now, result);
  Neighbor* neighbor = find(node);
  if (!neighbor) return false;
  const bool was_refused = neighbor->monitor.is_refused();
  neighbor->monitor.on_probe_result(now, result);
  return !was_refused && neighbor->monitor.is_refused();
}

void FailureDetector::request_probe(NodeId node) {
  Neighbor* neighbor = find(node);
  if (neighbor && !neighbor->monitor.is_refused()) neighbor->wants_probe = true;
}

void FailureDetector::request_heartbeat(NodeId node) {
  if (Neighbor* neighbor = find(node)) neighbor->wants_answer = true;
}

void FailureDetector::advance(Instant now, Effects& out) {
  notice_own_stall(now);
  const bool is_tick = now >= next_tick_;
  if (is_tick) next_tick_ += ((now - next_tick_) / timing::tick + 1) * timing::tick;

  bool suspects_all = true;
  for (Neighbor& neighbor : neighbors_) {
    PeerMonitor& monitor = neighbor.monitor;
    send_heartbeat(now, neighbor, is_tick, out);
    const bool wants_probe = std::exchange(neighbor.wants_probe, false);
    if (monitor.take_kernel_probe(now) || wants_probe) out.kernel_probes.push_back(monitor.node());
    if (std::exchange(neighbor.lost_heartbeat, false)) {
      out.heartbeats_lost.push_back(monitor.node());
    }
    const bool suspected = monitor.is_suspect(now);
    if (suspected != neighbor.silent_since.has_value()) {
      neighbor.silent_since = suspected ? std::optional(now - monitor.overdue(now)) : std::nullopt;
      out.suspicions.push_back({monitor.node(), suspected});
    }
    suspects_all &= suspected;
  }
  isolated_ = suspects_all && neighbors_.size() > 1;
  answer_non_neighbors(now, out);
  update_suspicion_report(now);
}

Instant FailureDetector::next_deadline() const {
  // The suspicion report changes only for a neighbor that is being probed, so it needs no deadline
  // of its own.
  Instant deadline = for_non_neighbors_.empty() ? next_tick_ : Instant{};
  for (const auto& [node, monitor] : successors_) {
    deadline = std::min(deadline, monitor.next_probe());
  }
  for (const Neighbor& neighbor : neighbors_) {
    if (neighbor.wants_answer || neighbor.wants_probe) return {};
    deadline = std::min(deadline, neighbor.monitor.next_probe());
  }
  return deadline;
}

std::vector<NodeId> FailureDetector::suspects() const {
  std::vector<NodeId> suspects;
  for (const Neighbor& neighbor : neighbors_) {
    if (neighbor.silent_since) suspects.push_back(neighbor.monitor.node());
  }
  return suspects;
}

std::optional<std::pair<NodeId, Instant>> FailureDetector::oldest_suspect() const {
  std::optional<std::pair<NodeId, Instant>> oldest;
  for (const Neighbor& neighbor : neighbors_) {
    if (neighbor.silent_since && (!oldest || *neighbor.silent_since < oldest->second)) {
      oldest = {neighbor.monitor.node(), *neighbor.silent_since};
    }
  }
  return oldest;
}

std::vector<NodeId> FailureDetector::late(Instant now) const {
  std::vector<NodeId> late;
  const auto consider = [&](const PeerMonitor& monitor) {
    if (monitor.overdue(now) >= timing::late_after) late.push_back(monitor.node());
  };
  for (const Neighbor& neighbor : neighbors_) consider(neighbor.monitor);
  for (const auto& [node, monitor] : successors_) consider(monitor);
  std::ranges::sort(late);
  return late;
}

FailureDetector::Neighbor* FailureDetector::find(NodeId node) {
  const auto found =
      std::ranges::find(neighbors_, node, [](const Neighbor& each) { return each.monitor.node(); });
  return found == neighbors_.end() ? nullptr : &*found;
}

void FailureDetector::notice_own_stall(Instant now) {
  const Duration lateness = now - std::max(next_tick_, last_running_);
  last_running_ = now;
  if (lateness >= timing::stall_min) {
    restart_clocks(now);
    if (lateness < timing::silence_limit(settings_)) return;
    for (Neighbor& neighbor : neighbors_) neighbor.monitor.forget_absence(now);
    for (auto& [node, monitor] : successors_) monitor.forget_absence(now);
  } else if (lateness >= timing::lag_min) {
    const auto discount = [&](PeerMonitor& monitor) {
      if (monitor.overdue(now) > 0s) monitor.discount(std::min(lateness, monitor.overdue(now)));
    };
    for (Neighbor& neighbor : neighbors_) discount(neighbor.monitor);
    for (auto& [node, monitor] : successors_) discount(monitor);
  }
}

void FailureDetector::restart_clocks(Instant now) {
  for (Neighbor& neighbor : neighbors_) neighbor.monitor.restart(now);
  for (auto& [node, monitor] : successors_) monitor.restart(now);
  isolated_ = false;
}

void FailureDetector::send_heartbeat(Instant now, Neighbor& neighbor, bool is_tick, Effects& out) {
  const bool is_regular = is_tick && neighbor.ticks_to_heartbeat-- == 0;
  if (is_regular) neighbor.ticks_to_heartbeat = ticks_per_heartbeat_ - 1;
  const bool is_probe = neighbor.monitor.take_probe(
      now, isolated_ ? timing::isolated_probe_interval : timing::probe_interval);
  if (!std::exchange(neighbor.wants_answer, false) && !is_regular && !is_probe) return;

  Heartbeat heartbeat = neighbor.monitor.next_heartbeat();
  heartbeat.sent = milliseconds_in<std::uint64_t>(now - start_);
  heartbeat.next_in =
      milliseconds_in<std::uint16_t>(next_tick_ - now + neighbor.ticks_to_heartbeat * timing::tick);
  heartbeat.wants_answer = is_probe;
  out.heartbeats.emplace_back(neighbor.monitor.node(), heartbeat);
}

void FailureDetector::answer_non_neighbors(Instant now, Effects& out) {
  for (auto& [node, monitor] : successors_) {
    if (monitor.take_kernel_probe(now)) out.kernel_probes.push_back(node);
    if (!monitor.take_probe(now, timing::probe_interval)) continue;
    for_non_neighbors_.emplace_back(node, monitor.next_heartbeat()).second.wants_answer = true;
  }
  for (auto& [node, heartbeat] : std::exchange(for_non_neighbors_, {})) {
    heartbeat.sent = milliseconds_in<std::uint64_t>(now - start_);
    heartbeat.next_in = milliseconds_in<std::uint16_t>(non_neighbor_interval);
    out.heartbeats.emplace_back(node, heartbeat);
  }
}

void FailureDetector::update_suspicion_report(Instant now) {
  suspicion_report_.suspicions.clear();
  suspicion_report_.expects_suspicion = false;
  for (const Neighbor& neighbor : neighbors_) {
    if (neighbor.monitor.overdue(now) < 0s) continue;
    suspicion_report_.expects_suspicion |= neighbor.monitor.nears_tolerance(now, settings_);
    if (const std::optional<Suspicion> suspicion = neighbor.monitor.suspicion(now, settings_)) {
      suspicion_report_.suspicions.push_back(*suspicion);
    }
  }
}

}  // namespace tocsin::protocol
