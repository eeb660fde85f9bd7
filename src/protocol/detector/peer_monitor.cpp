#include "protocol/detector/peer_monitor.hpp"

#include <algorithm>
#include <utility>

#include "protocol/detector/timing.hpp"

namespace tocsin::protocol {

Heartbeat PeerMonitor::next_heartbeat() { return {.number = ++sent_count_, .echo = heard_time_}; }

bool PeerMonitor::on_heartbeat(Instant now, const Heartbeat& heartbeat) {
  // Ordered by timestamp, because the numbers restart if the peer stops being a neighbor and later
  // becomes one again. A probe and an answer may be sent in the same millisecond.
  if (std::pair(heartbeat.sent, heartbeat.number) < std::pair(heard_time_, heard_number_))
    return false;
  heard_number_ = heartbeat.number;
  heard_time_ = heartbeat.sent;
  if (std::exchange(heard_echo_, heartbeat.echo) != heartbeat.echo) asking_since_.reset();
  if (heartbeat.wants_answer && !asking_since_) asking_since_ = now;
  last_heard_ = now;
  return true;
}

bool PeerMonitor::is_deaf(Instant now) const {
  return asking_since_ && now - *asking_since_ >= timing::late_after;
}

void PeerMonitor::on_round_trip(Instant due) {
  absent_from_ = due_ = due;
  has_answered_ = true;
  refused_ = false;
  kernel_alive_until_ = {};
  kernel_probe_allowed_ = {};
}

void PeerMonitor::on_stale_echo(Instant since) { due_ = std::min(due_, since); }

void PeerMonitor::on_probe_result(Instant now, ProbeResult result) {
  refused_ = result == ProbeResult::refused;
  if (refused_) {
    due_ = std::min(due_, now);
    kernel_alive_until_ = {};
  }
  if (result == ProbeResult::accepted && overdue(now) > 0s) {
    kernel_alive_until_ = now + timing::kernel_probe_interval;
  }
}

void PeerMonitor::discount(Duration lost) {
  due_ += lost;
  kernel_alive_until_ += lost;
}

void PeerMonitor::restart(Instant now) {
  due_ = std::max(due_, now - timing::probe_after);
  probe_allowed_ = std::min(probe_allowed_, now + timing::probe_interval);
  asking_since_.reset();
  refused_ = false;
  kernel_probe_allowed_ = {};
}

bool PeerMonitor::take_probe(Instant now, Duration interval) {
  if (now < next_probe()) return false;
  probe_allowed_ = now + interval;
  return true;
}

bool PeerMonitor::take_kernel_probe(Instant now) {
  if (overdue(now) < timing::kernel_probe_after || now < kernel_probe_allowed_) return false;
  kernel_probe_allowed_ = now + timing::kernel_probe_interval;
  return true;
}

Instant PeerMonitor::next_probe() const {
  return std::max(due_ + timing::probe_after, probe_allowed_);
}

bool PeerMonitor::is_suspect(Instant now) const {
  return refused_ || overdue(now) >= timing::suspect_after;
}

bool PeerMonitor::nears_tolerance(Instant now, const Settings& settings) const {
  return is_suspect(now) && silence(now) + timing::ballot_lead(delay_) >= settings.pause_tolerance;
}

Absence PeerMonitor::absence(Instant now, const Settings& settings) const {
  if (now - absent_from_ >= settings.outage_timeout) return Absence::past_outage;
  return now - absent_from_ >= timing::silence_limit(settings) ? Absence::lasting : Absence::brief;
}

std::optional<Suspicion> PeerMonitor::suspicion(Instant now, const Settings& settings) const {
  if (refused_) {
    return Suspicion{
        .node = node_, .cause = EvictionCause::refused, .absence = absence(now, settings)};
  }

  const auto make_suspicion = [&](EvictionCause cause, Duration excess) {
    return Suspicion{node_, cause,
                     excess >= timing::margin_for(delay_) ? SuspicionLevel::timed_out
                                                          : SuspicionLevel::past_tolerance,
                     last_heard_ >= now - timing::suspect_after, absence(now, settings)};
  };
  if (silence(now) >= settings.pause_tolerance) {
    return make_suspicion(EvictionCause::silent, silence(now) - settings.pause_tolerance);
  }
  if (settings.stall_timeout) {
    const Duration excess =
        overdue(now) - std::max(*settings.stall_timeout, settings.pause_tolerance);
    if (excess >= 0s) return make_suspicion(EvictionCause::frozen, excess);
  }
  // A new witness has not watched for a full timeout. It adds a weak suspicion, so that it does not
  // block the majority of the witnesses that have.
  if (!has_answered_ && overdue(now) >= timing::first_answer_within) {
    return Suspicion{node_, EvictionCause::silent, SuspicionLevel::new_witness};
  }
  return std::nullopt;
}

}  // namespace tocsin::protocol
