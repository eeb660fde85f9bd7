#include "protocol/paths/path.hpp"

#include <algorithm>
#include <utility>

#include "protocol/paths/thresholds.hpp"

namespace tocsin::protocol {
namespace {

using Corruption = CorruptionMeter::Level;

// In rounds. An older echo sat in a queue while one of the two nodes was paused.
constexpr std::uint64_t echo_age_max = thresholds::suspicious_delay / thresholds::round;

// The loss must exceed the tolerated 10% by six standard deviations, so that a network with that
// loss seldom triggers a survey.
bool is_clearly_lossy(LossMeter::Count count) {
  return count.percent() >= thresholds::bad_port_loss &&
         count.exceeds(thresholds::tolerated_loss, 6);
}

}  // namespace

Path::Path(Instant now, std::uint64_t round, const Settings& settings)
    : window_(thresholds::window(settings)),
      patience_(thresholds::patience(settings)),
      silence_max_(thresholds::silence_max(settings)),
      stuck_min_(std::max(window_, thresholds::stuck_link_min)),
      began_(now),
      first_round_(round),
      inbound_(window_),
      segments_(window_),
      corruption_(window_) {}

void Path::on_probe(Instant now, std::uint64_t round, const LossProbe& probe) {
  // Probes bypass the link's replay protection, so accept only those that echo a round of this
  // test.
  if (probe.stamp.echo < first_round_ || probe.stamp.round + echo_age_max < peer_stamp_.round)
    return;
  inbound_.on_probe(now, probe);
  full_size_.on_probe(now, !probe.padding.empty());
  on_stamp(now, round, probe.stamp);
}

void Path::on_stamp(Instant now, std::uint64_t round, const RoundStamp& stamp) {
  if (stamp.round <= peer_stamp_.round) return;
  peer_stamp_ = stamp;
  if (loss(now).mean >= thresholds::stalling_loss_min) last_loss_ = now;
  follow_hold(now);
  last_heard_ = now;

  const bool is_answer = stamp.echo > echoed_round_ && stamp.echo >= first_round_ &&
                         stamp.echo <= round && round - stamp.echo <= echo_age_max;
  if (!is_answer) return;
  echoed_round_ = stamp.echo;
  if (!is_answering(now)) on_answering_again(now);
  last_answer_ = now;
}

void Path::on_answering_again(Instant now) {
  if (!is_steady(now)) {
    steady_since_ = now;
    failed_earlier_ = 0s;
  } else if (is_testing_tcp(last_answer_)) {
    // A sound port that is up for only a second at a time may fail many tests in a row.
    const Instant start = std::max({testing_tcp_since_, last_tcp_pass_, answering_since_});
    const Duration failed =
        std::max<Duration>(last_answer_ - start - thresholds::test_round_trips * round_trip_, 0s);
    failed_earlier_ += failed - 3 * std::min(failed, thresholds::test_restart_time) / 4;
  }
  answering_since_ = now;
}

void Path::follow_hold(Instant now) {
  const bool is_held = own_hold_ == HoldPhase::holding && peer_stamp_.hold == HoldPhase::holding;
  // If a silence has hidden the rest of a hold, the queue may not have drained when it began.
  if (std::exchange(was_held_, is_held) && now - last_heard_ >= thresholds::suspicious_delay)
    was_bad_in_hold_ = false;
  if (is_held) {
    inbound_.on_traffic_held(now);
    const bool is_lossy = inbound_.last_third(now).percent() >= thresholds::bad_port_loss &&
                          !inbound_.has_clean_interval(now);
    segments_.on_traffic_held(now);
    const bool still_loses_segments =
        loses_segments(now) && segments_.last_third(now).percent() >= thresholds::bad_port_loss;
    was_bad_in_hold_ = is_lossy || still_loses_segments || is_blocked(now) || is_stuck(now);
  } else if (!is_blocked(now) && !is_stuck(now) && loss(now).mean <= thresholds::good_loss_max) {
    was_bad_in_hold_ = false;
  }
  // An end that has missed the order to stop completes its hold alone, which proves nothing.
  const bool is_completed =
      own_hold_ == HoldPhase::completed && peer_stamp_.hold == HoldPhase::completed;
  was_bad_when_idle_ = was_bad_in_hold_ && (was_bad_when_idle_ || is_completed);
}

void Path::on_tcp_test_ended(Instant now, bool is_intact) {
  corruption_.on_test(now, is_intact);
  if (!is_intact) return;
  if (tcp_failing_for(now) >= window_ / 2) last_recovery_ = now;
  if (last_tcp_pass_ < now - window_ / 2) tcp_working_since_ = now;
  last_tcp_pass_ = now;
  failed_earlier_ = 0s;
}

void Path::on_link_stalled(Instant now, Instant since, bool is_fatal) {
  stalled_since_ = since;
  is_stall_fatal_ = is_fatal;
  last_stall_report_ = now;
  on_used(now);
}

void Path::on_round(Instant now, HoldPhase own_hold, bool has_long_queue, bool is_node_tracing) {
  is_node_tracing_ = is_node_tracing;
  if (wants_tracing(now)) last_traced_ = now;
  if (!is_traced()) corruption_.age_tally(now);
  // The queue may be one that the peer sends through, of which this node sees only this path.
  if (own_hold == HoldPhase::holding) overflowed_in_hold_ = tail_drop(now).shows_overflow();
  own_hold_ =
      own_hold == HoldPhase::completed && overflowed_in_hold_ ? HoldPhase::futile : own_hold;
  if (full_size_.missing_for(now) >= window_ / 2) last_recovery_ = now;
  if (has_long_queue) last_long_queue_ = now;
  if (is_congested(now)) {
    answering_since_ = steady_since_ = now;
    failed_earlier_ = 0s;
  }
  if (is_answering(now)) looked_bad_ = looks_bad(now);
  const PathReport current = report(now, {});
  if (current.is_bad()) {
    bad_since_ = std::min(bad_since_, now);
  } else if (looks_good(now)) {
    bad_since_ = Instant::max();
  }
}

RoundStamp Path::stamp(Instant now, std::uint64_t round) const {
  return {.round = round,
          .echo = peer_stamp_.round,
          .loss = inbound_.rate(now),
          .hold = own_hold_,
          .wants_full_size = full_size_.is_due(now),
          .tracing = stalls_amid_corruption(now) ? Tracing::for_this_path
                     : is_node_tracing_          ? Tracing::for_another_path
                                                 : Tracing::none};
}

std::uint8_t Path::train_length(Instant now) const {
  // Many nodes may be testing one that is paused, and must not fill its socket buffer.
  if (last_heard_ < now - thresholds::suspicious_delay) return 0;
  const bool is_lossless = inbound_.total(now).lost == 0 && peer_stamp_.loss.mean == 0;
  if (is_lossless) return thresholds::short_train_length;
  // The verdict of a hold rests on a third of a window alone.
  return own_hold_ == HoldPhase::holding ? LossProbe::train_length_max : thresholds::train_length;
}

bool Path::take_tcp_test(Instant now) {
  // It takes many tests to tell occasional corruption from lasting.
  const Duration interval = corruption_.level(now) == Corruption::none && !is_traced()
                                ? thresholds::tcp_test_interval
                                : thresholds::round;
  if (now < last_tcp_test_ + interval - thresholds::round / 2) return false;
  if (!is_answering(now)) return false;
  if (!is_testing_tcp(now)) testing_tcp_since_ = now;
  if (!is_testing_tcp(now - silence_max_)) failed_earlier_ = 0s;
  last_tcp_test_ = now;
  return true;
}

bool Path::is_answering(Instant now) const {
  return last_answer_ >= now - thresholds::answer_gap_max;
}

bool Path::looks_good(Instant now) const {
  const bool has_samples = inbound_.total(now).sent >= thresholds::samples_min ||
                           now - began_ >= thresholds::suspicious_delay;
  return has_samples && loss(now).mean <= thresholds::good_loss_max &&
         last_tcp_pass_ >= now - thresholds::suspicious_delay &&
         corruption_.level(now) < Corruption::frequent;
}

bool Path::looks_bad(Instant now) const {
  if (!is_answering(now)) return false;
  if (will_end_job(now)) return true;
  if (is_congested(now)) return false;
  // The peer measures outbound loss. Even tolerated loss slows TCP tests, so allow them longer.
  const LossMeter::Count inbound = inbound_.total(now);
  const Duration tcp_grace = probe_loss(now).mean == 0 ? thresholds::suspicious_delay : window_;
  return is_clearly_lossy(inbound) || loses_segments(now) || tcp_failing_for(now) >= tcp_grace ||
         link_stalled_for(now, answering_since_) >= thresholds::suspicious_delay ||
         corruption_.level(now) >= Corruption::frequent;
}

bool Path::is_doubtful(Instant now) const {
  const PathReport current = report(now, {});
  return current.state >= PathState::failing || current.loss.mean > thresholds::good_loss_max;
}

// A data link can be stuck for a reason that the tests do not show. That counts only for the time
// in which they showed nothing, since otherwise it may be what is left of a fault that has ended.
bool Path::is_stuck(Instant now) const {
  if (last_tcp_pass_ < now - window_ / 2 || may_be_backing_off(now)) return false;
  const Instant clean_since =
      std::max({tcp_working_since_, last_recovery_, last_loss_, last_traced_});
  const int harmless_loss =
      round_trip_ <= thresholds::short_round_trip ? thresholds::light_loss_max : 0;
  return loss(now).mean <= harmless_loss && link_stalled_for(now, answering_since_) >= stuck_min_ &&
         now - clean_since >= stuck_min_;
}

bool Path::may_be_backing_off(Instant now) const {
  if (last_tcp_pass_ < now - window_ / 2) return false;
  const Instant healed = std::max({tcp_working_since_, last_recovery_, answering_since_});
  return now - healed < healed - stalled_since_ + thresholds::backoff_slack;
}

bool Path::stalls_amid_corruption(Instant now) const {
  return corruption_.is_recent(now) &&
         (link_stalled_for(now, steady_since_) > 0s || peer_stamp_.has_stalled_link);
}

bool Path::wants_tracing(Instant now) const {
  return is_steady(now) &&
         (stalls_amid_corruption(now) || peer_stamp_.tracing == Tracing::for_this_path);
}

bool Path::is_traced() const { return is_node_tracing_ || peer_stamp_.tracing != Tracing::none; }

bool Path::is_blocked(Instant now) const {
  return is_answering(now) && tcp_failing_for(now) >= window_;
}

PathReport Path::report(Instant now, NodeId peer) const {
  PathReport report{.peer = peer, .is_in_use = last_used_ >= now - window_};
  report.is_overdue = report.is_in_use && bad_since_ <= now - patience_;
  report.was_bad_before_silence = was_bad_before_silence(now);
  if (!is_answering(now)) return report;

  report.loss = loss(now);
  if (now - steady_since_ < window_) report.loss.sustained = 0;
  const Duration failing_for = std::max(tcp_failing_for(now), full_size_.missing_for(now));
  const Corruption corruption = corruption_.level(now);
  report.corrupts =
      corruption == Corruption::lasting ||
      (corruption_.persists(now) && link_stalled_for(now, steady_since_) >= stuck_min_);
  report.tests = corruption_.tally();
  report.was_bad_when_idle = was_bad_when_idle_;
  report.will_end_job = will_end_job(now);
  if (failing_for >= window_ || is_stuck(now) || report.corrupts || report.will_end_job) {
    report.state = PathState::broken;
  } else if (failing_for >= window_ / 2 || last_recovery_ >= now - window_ ||
             corruption == Corruption::frequent || is_congested(now)) {
    // A network heals unevenly, and the last path to heal must not look like the only bad one. Nor
    // must the one path through a slow port that is still being tested.
    report.state = PathState::failing;
  } else if (last_tcp_pass_ >= now - window_ / 2) {
    report.state = now - tcp_working_since_ >= window_ ? PathState::working_throughout
                                                       : PathState::working_recently;
  }
  return report;
}

// A path that passes no TCP at all is blocked, and not lossy.
LossRate Path::loss(Instant now) const {
  const LossRate probes = probe_loss(now);
  LossRate rate = is_blocked(now) ? probes : probes.worse_of(segments_.rate(now, probes.mean));
  // Loss that is too light to be measured can still stall a link or fail some tests in a row, so
  // the path must not pass for a lossless one.
  if (segments_.recent_before(now, last_tcp_pass_).percent() >= thresholds::segment_loss_min)
    rate = rate.worse_of({.mean = thresholds::stalling_loss_min});
  return rate;
}

LossRate Path::probe_loss(Instant now) const {
  return inbound_.rate(now).worse_of(peer_stamp_.loss);
}

bool Path::loses_segments(Instant now) const {
  return segments_.is_clearly_lossy(now, probe_loss(now).mean);
}

// A node that only answers another's pings starts no TCP tests.
bool Path::is_testing_tcp(Instant now) const {
  return last_tcp_test_ >= now - 2 * thresholds::tcp_test_interval;
}

Duration Path::tcp_failing_for(Instant now) const {
  if (!is_testing_tcp(now)) return 0s;
  return failed_earlier_ + (now - std::max({testing_tcp_since_, last_tcp_pass_, answering_since_}));
}

Duration Path::link_stalled_for(Instant now, Instant from) const {
  if (last_stall_report_ < now - thresholds::report_lifetime) return 0s;
  return last_stall_report_ - std::max(stalled_since_, from);
}

}  // namespace tocsin::protocol
