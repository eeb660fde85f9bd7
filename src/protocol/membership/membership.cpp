#include "protocol/membership/membership.hpp"

#include <algorithm>
#include <iterator>

#include "base/overloaded.hpp"
#include "protocol/detector/timing.hpp"

namespace tocsin::protocol {

Membership::Membership(Host& host, const Settings& settings, const Overlay& overlay, Instant now,
                       std::span<const ViewChange> history)
    : host_(host),
      overlay_(overlay),
      self_(settings.self),
      silence_limit_(timing::silence_limit(settings)),
      detector_(settings, overlay.neighbors(), now),
      paths_(
          settings, overlay, now, [&host](NodeId peer) { return host.congestion(peer) > 0s; },
          history),
      grants_(settings, overlay, now, history),
      consensus_(
          settings,
          [this](NodeId node) {
            return consensus_.log().is_member(node) && overlay_.contains(node)
                       ? overlay_.neighbors_of(node)
                       : std::vector<NodeId>{};
          },
          grants_, history),
      lease_(settings, overlay, now, grants_.view()),
      roll_caller_(consensus_.log(), timing::lease_length(settings)),
      roll_applicant_(consensus_.log()),
      view_(consensus_.log().view()) {
  // Each neighbor's grant must have come before a short first lease ends.
  for (const NodeId node : overlay.neighbors()) detector_.request_heartbeat(node);
}

void Membership::on_message(Instant now, NodeId from, const MembershipMessage& message) {
  std::visit(
      Overloaded{
          [&](const Heartbeat& heartbeat) { on_heartbeat(now, from, heartbeat); },
          [&](const RollMessage& inner) { on_roll_message(now, from, inner); },
          [&](const ProbeRequest& request) {
            // The sender has asked the other witnesses too, so we need not.
            probe_request_allowed_[request.node] = now + timing::probe_interval;
            detector_.request_probe(request.node);
          },
          [&](const paxos::PaxosMessage& inner) { consensus_.on_message(now, from, inner); },
          [&](const PathPing& ping) { paths_.on_ping(now, from, ping, host_.round_trip(from)); },
      },
      message);
}

void Membership::on_heartbeat(Instant now, NodeId from, const Heartbeat& heartbeat) {
  if (detector_.on_heartbeat(now, from, heartbeat, host_.congestion(from)) &&
      grants_.on_heard(now, from, heartbeat)) {
    detector_.request_heartbeat(from);
  }
  detector_.set_delay(from, host_.least_delay(from));
  if (heartbeat.grant) lease_.on_grant(from, heartbeat.view, *heartbeat.grant);
}

void Membership::on_probe_result(Instant now, NodeId node, ProbeResult result) {
  if (detector_.on_probe_result(now, node, result)) request_probe(now, node);
}

void Membership::request_probe(Instant now, NodeId node) {
  if (node == self_ || !consensus_.log().is_member(node) || !overlay_.contains(node)) return;
  if (now < probe_request_allowed_[node]) return;
  probe_request_allowed_[node] = now + timing::probe_interval;
  for (const NodeId witness : overlay_.neighbors_of(node)) {
    if (witness == self_) {
      detector_.request_probe(node);
    } else {
      host_.send_unreliably(witness, ProbeRequest{node});
    }
  }
}

void Membership::advance(Instant now) {
  enter_new_views(now);
  update_lease(now);
  choose_successors(now);
  run_detector(now);
  run_path_monitor(now);
  consensus_.on_suspicion_report(now, detector_.suspicion_report(), detector_.is_isolated());
  auto outbox = consensus_.advance(now);
  enter_new_views(now);
  for (auto& [to, message] : outbox) {
    if (message.wants_answer()) host_.expect_answer(now, to);
    host_.send_unreliably(to, std::move(message));
  }
  update_lease(now);
  run_roll_calls(now);

  if (consensus_.quorum_loss().must_give_up(now)) return host_.stop({ExitReason::no_majority});
  if (consensus_.is_past_waiting(now))
    return host_.stop({.reason = ExitReason::no_majority, .have_others_restarted = true});
}

Instant Membership::next_deadline() const {
  if (view_ < consensus_.log().view()) return {};
  const Instant next_application =
      consensus_.is_leaving()
          ? Instant::max()
          : roll_applicant_.next_deadline().value_or(lease_.needs_roll_call_at());
  return std::min({detector_.next_deadline(), paths_.next_deadline(), consensus_.next_deadline(),
                   roll_caller_.next_deadline(), next_application});
}

std::vector<NodeId> Membership::suspects() const {
  std::vector<NodeId> suspects;
  std::ranges::set_union(detector_.suspects(), consensus_.holder_wait().nodes(),
                         std::back_inserter(suspects));
  return suspects;
}

std::optional<NetworkWait> Membership::network_wait(Instant now) const {
  using enum NetworkWait::Kind;
  std::optional<NetworkWait> longest = paths_.longest_wait(now);
  if (const auto suspect = detector_.oldest_suspect()) {
    const auto& [node, since] = *suspect;
    if (!longest || since < longest->since) longest = {silent_node, node, since};
  }
  if (const std::optional<Instant> since = consensus_.quorum_loss().since(now)) {
    return NetworkWait{.kind = majority, .since = std::min(*since, longest ? longest->since : now)};
  }
  // The wait began with their silence, which is timed alike on all nodes.
  if (const paxos::HolderWait& wait = consensus_.holder_wait(); wait.is_on()) {
    return NetworkWait{.kind = holders,
                       .since = now - wait.duration(now) - silence_limit_,
                       .holders = wait.nodes()};
  }
  return longest;
}

void Membership::enter_new_views(Instant now) {
  while (view_ < consensus_.log().view()) {
    const ViewChange change = consensus_.log().change_after(view_++);
    const Overlay before = overlay_;
    host_.enter_view({view_, change.evictions, change.admissions});
    detector_.on_neighbors_changed(now, overlay_.neighbors());
    for (const NodeId node : grants_.on_view(now, change, before))
      detector_.request_heartbeat(node);
    lease_.on_view(view_);
    roll_caller_.on_view();
    paths_.on_view(change);
    for (const Eviction& eviction : change.evictions) probe_request_allowed_.erase(eviction.node);
    consensus_.set_path_reports(paths_.reports(now));
    late_.reset();
  }
}

void Membership::choose_successors(Instant now) {
  // An isolated node is probably at fault itself, so it probes no successors.
  std::vector<NodeId> late = detector_.is_isolated() ? std::vector<NodeId>{} : detector_.late(now);
  if (late == late_) return;
  detector_.on_successors_changed(now, overlay_.neighbors_beyond(late));
  late_ = std::move(late);
}

void Membership::run_detector(Instant now) {
  FailureDetector::Effects effects;
  detector_.advance(now, effects);
  const auto own_lease =
      now < reported_lease_ ? std::optional(lease_.first_hand_end()) : std::nullopt;
  for (auto& [to, heartbeat] : effects.heartbeats) {
    heartbeat.view = view_;
    heartbeat.grant = grants_.grant(to, own_lease);
    if (heartbeat.wants_answer) host_.expect_answer(now, to);
    host_.send_unreliably(to, heartbeat);
  }
  for (const NodeId node : effects.heartbeats_lost) paths_.on_heartbeat_lost(now, node);
  for (const NodeId node : effects.kernel_probes) host_.report(ProbeWanted{node});
  for (const SuspicionChanged& suspicion : effects.suspicions) host_.report(suspicion);
}

void Membership::run_path_monitor(Instant now) {
  TrafficHold& hold = paths_.hold();
  if (hold.obey(now, consensus_.take_hold_order())) host_.report(TrafficHeld{hold.until()});
  consensus_.set_holding(hold.phase(now) == HoldPhase::holding);

  PathMonitor::Effects effects;
  if (paths_.advance(now, effects)) consensus_.set_path_reports(paths_.reports(now));
  consensus_.set_port_load(paths_.load(now));
  for (const auto& [to, ping] : effects.pings) {
    if (ping.is_request) host_.expect_answer(now, to);
    host_.send_unreliably(to, ping);
  }
  for (const auto& [to, probe] : effects.probes) host_.send_probe(to, probe);
  for (const NodeId node : effects.tcp_tests) host_.report(TcpTestWanted{node});
  if (effects.joined_hold) host_.report(TrafficHeld{hold.until()});
  if (effects.outage) host_.report(OutageTimedOut{*effects.outage});
}

void Membership::on_roll_message(Instant now, NodeId from, const RollMessage& message) {
  std::visit(Overloaded{
                 [&](const RollCall& call) {
                   roll_applicant_.on_call(now, {from, call.round});
                   RollAnswer answer{call.round, grants_.grant(now, call)};
                   if (roll_applicant_.applies_to(from)) answer.stamp = lease_.stamp(now);
                   send_roll_message(now, from, answer);
                 },
                 [&](const RollAnswer& answer) { roll_caller_.on_answer(from, answer); },
                 [&](const RollResult& result) {
                   lease_.on_roll_result(result);
                   if (!roll_applicant_.on_result(now, from)) return;
                   // The neighbors' own leases depend on this one.
                   for (const NodeId node : overlay_.neighbors()) detector_.request_heartbeat(node);
                 },
             },
             message);
}

void Membership::send_roll_message(Instant now, NodeId to, const RollMessage& message) {
  if (to == self_) return on_roll_message(now, self_, message);
  if (std::holds_alternative<RollCall>(message)) host_.expect_answer(now, to);
  host_.send_unreliably(to, message);
}

void Membership::run_roll_calls(Instant now) {
  const bool is_needed = now >= lease_.needs_roll_call_at() && !consensus_.is_leaving();
  if (const auto call = roll_applicant_.advance(now, is_needed))
    send_roll_message(now, call->caller,
                      RollAnswer{.round = call->round, .stamp = lease_.stamp(now)});
  RollOutbox outbox;
  roll_caller_.advance(now, outbox);
  for (const auto& [to, message] : outbox) send_roll_message(now, to, message);
}

// Nobody can take over from the only member, so its processes may wind up as it leaves.
void Membership::update_lease(Instant now) {
  const bool is_leaving = consensus_.is_leaving() && overlay_.size() > 1;
  if (is_leaving) grants_.stop(now);
  lease_.advance(now, !grants_.is_stopped());
  const bool gives_up = is_leaving || consensus_.has_accepted_own_eviction();
  const Instant end = gives_up ? now - timing::tick : lease_.end();
  // Small steps are not worth a report, unless the lease is about to end.
  const Duration step_min = reported_lease_ < now + 1s ? 1ms : timing::tick;
  if (gives_up ? reported_lease_ < now : end <= now || end < reported_lease_ + step_min) return;
  reported_lease_ = end;
  host_.report(LeaseChanged{end});
}

}  // namespace tocsin::protocol
