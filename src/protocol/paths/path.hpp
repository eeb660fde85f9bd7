#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"
#include "protocol/paths/corruption_meter.hpp"
#include "protocol/paths/full_size_check.hpp"
#include "protocol/paths/loss_meter.hpp"
#include "protocol/paths/messages.hpp"
#include "protocol/paths/segment_loss_meter.hpp"

namespace tocsin::protocol {

// One node's measurements of its path to one peer, since the test of that path began.
//
// Failures count only while the peer answers pings. A peer that does not is paused, cut off or
// dead, which is the failure detector's concern. The evidence adds up across a silence that promise
// 6 tolerates, and after a longer one the test starts over.
class Path {
 public:
  // `round` numbers the current probe interval (`thresholds::round`) by this node's clock.
  Path(Instant now, std::uint64_t round, const Settings& settings);

  void on_stamp(Instant now, std::uint64_t round, const RoundStamp& stamp);
  void on_probe(Instant now, std::uint64_t round, const LossProbe& probe);
  void on_tcp_test_ended(Instant now, bool is_intact);
  void on_segments_counted(Instant now, SegmentCount segments) { segments_.on_test(now, segments); }
  void on_corrupt_record(Instant now) { corruption_.on_corruption(now); }
  // `is_node_tracing` says whether `wants_tracing` holds for any path of this node.
  void on_round(Instant now, HoldPhase own_hold, bool has_long_queue, bool is_node_tracing);
  void set_round_trip(Duration round_trip) { round_trip_ = round_trip; }
  void on_used(Instant now) { last_used_ = std::max(last_used_, now); }
  // A data link on this path has delivered nothing since then. See `thresholds::fatal_stall_min`.
  void on_link_stalled(Instant now, Instant since, bool is_fatal);

  [[nodiscard]] RoundStamp stamp(Instant now, std::uint64_t round) const;
  // How many probes to send in this round.
  [[nodiscard]] std::uint8_t train_length(Instant now) const;
  // Whether a TCP test is due. If so, the caller starts it.
  [[nodiscard]] bool take_tcp_test(Instant now);

  [[nodiscard]] bool is_answering(Instant now) const;
  // It has lately had a long queue. It is then not tested, and failures so far count for nothing.
  [[nodiscard]] bool is_congested(Instant now) const { return last_long_queue_ >= now - window_; }
  // Early estimates, used only to decide how much more to test. Both may be false.
  [[nodiscard]] bool looks_good(Instant now) const;
  [[nodiscard]] bool looks_bad(Instant now) const;
  // It looked bad when the peer fell silent, a short while ago.
  [[nodiscard]] bool was_bad_before_silence(Instant now) const {
    return !is_answering(now) && is_steady(now) && looked_bad_;
  }
  // It has lost over the tolerated share of probes, or has not worked for half a window.
  [[nodiscard]] bool is_doubtful(Instant now) const;
  [[nodiscard]] bool loses_inbound(Instant now) const {
    return inbound_.rate(now).sustained >= thresholds::bad_port_loss;
  }
  [[nodiscard]] LossMeter::TailDrop tail_drop(Instant now) const { return inbound_.tail_drop(now); }
  // No TCP test has passed for a whole window.
  [[nodiscard]] bool is_blocked(Instant now) const;
  // Tests pass again after a fault, but a link that it stalled may not have tried since.
  [[nodiscard]] bool may_be_backing_off(Instant now) const;
  // A link on it is stalled, at either end, and data has arrived corrupt.
  [[nodiscard]] bool wants_tracing(Instant now) const;

  [[nodiscard]] Instant began() const { return began_; }
  [[nodiscard]] const RoundStamp& peer_stamp() const { return peer_stamp_; }  // The latest.
  [[nodiscard]] PathReport report(Instant now, NodeId peer) const;

 private:
  void follow_hold(Instant now);
  void on_answering_again(Instant now);
  [[nodiscard]] bool is_steady(Instant now) const { return last_answer_ >= now - silence_max_; }
  [[nodiscard]] bool is_traced() const;
  [[nodiscard]] bool stalls_amid_corruption(Instant now) const;
  [[nodiscard]] LossRate loss(Instant now) const;
  [[nodiscard]] LossRate probe_loss(Instant now) const;
  [[nodiscard]] bool loses_segments(Instant now) const;
  [[nodiscard]] bool is_stuck(Instant now) const;
  [[nodiscard]] bool will_end_job(Instant now) const {
    return is_stall_fatal_ && last_stall_report_ >= now - thresholds::report_lifetime;
  }
  [[nodiscard]] bool is_testing_tcp(Instant now) const;
  [[nodiscard]] Duration tcp_failing_for(Instant now) const;
  [[nodiscard]] Duration link_stalled_for(Instant now, Instant from) const;

  Duration window_;
  Duration patience_;
  Duration silence_max_;
  Duration stuck_min_;
  Instant began_;
  std::uint64_t first_round_;

  Duration round_trip_{};
  RoundStamp peer_stamp_;
  std::uint64_t echoed_round_ = 0;
  Instant last_heard_ = Instant::min();
  Instant last_answer_ = Instant::min();
  Instant answering_since_;
  Instant steady_since_;  // The same, but for silences of up to `silence_max_`.
  Instant last_long_queue_ = Instant::min();

  LossMeter inbound_;
  SegmentLossMeter segments_;
  FullSizeCheck full_size_;
  Instant last_loss_ = Instant::min();

  HoldPhase own_hold_ = HoldPhase::none;
  bool overflowed_in_hold_ = false;  // At its end.
  bool was_held_ = false;            // By both ends, when the peer was last heard.
  // At the last moment when both ends held back their traffic. It is reset when the path recovers.
  bool was_bad_in_hold_ = false;
  bool was_bad_when_idle_ = false;  // And both ends have completed that hold.

  Instant testing_tcp_since_;
  Instant last_tcp_test_ = Instant::min();
  Instant last_tcp_pass_ = Instant::min();
  Duration failed_earlier_{};  // Since that pass, and before `answering_since_`.
  Instant tcp_working_since_;
  Instant last_recovery_ = Instant::min();
  CorruptionMeter corruption_;
  bool is_node_tracing_ = false;
  Instant last_traced_ = Instant::min();  // For its own sake.

  Instant stalled_since_;
  Instant last_stall_report_ = Instant::min();
  bool is_stall_fatal_ = false;
  Instant last_used_ = Instant::min();
  bool looked_bad_ = false;  // In the last round in which the peer answered.
  Instant bad_since_ = Instant::max();
};

}  // namespace tocsin::protocol
