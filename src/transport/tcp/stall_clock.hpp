#pragma once

#include <algorithm>
#include <optional>

#include "base/time.hpp"

namespace tocsin::transport {

// Measures how long a link has been stalled, across reconnections. Connecting succeeds even on a
// path that drops only large packets, so a new connection does not count as progress.
class StallClock {
 public:
  // A stall that lasts for `outage_timeout` costs a node or the job.
  explicit StallClock(Duration outage_timeout = Duration::max())
      : outage_timeout_(outage_timeout) {}

  // The peer's kernel is not acknowledging data on the current connection.
  void on_silence(Instant now) {
    if (!is_stalled(now)) {
      since_ = now;
      next_report_ = now + report_interval;
    }
    if (last_silence_ == Instant::min()) postpone_redial(now);
    last_silence_ = now;
  }
  // Whole records have been acknowledged.
  void on_progress() {
    last_silence_ = Instant::min();
    redial_interval_ = redial_interval_min;
  }
  // The connection has carried some bytes, which a new one would have to carry again.
  void postpone_redial(Instant now) {
    next_redial_ = now + std::min(redial_interval_, patience(now));
  }

  // How long the stall has lasted, if it is time to report that.
  [[nodiscard]] std::optional<Duration> take_report(Instant now) {
    if (!is_stalled(now) || now < next_report_) return std::nullopt;
    next_report_ = now + report_interval;
    return now - since_;
  }
  [[nodiscard]] bool take_redial(Instant now) {
    if (last_silence_ != now || now < next_redial_) return false;
    // Each new connection gets more time, so that one of them lasts for a whole record however
    // little of a full port is its share.
    redial_interval_ = std::min(2 * redial_interval_, redial_interval_max);
    postpone_redial(now);
    return true;
  }

 private:
  static constexpr Duration report_interval = 1s;
  // Longer than a typical transient stall.
  static constexpr Duration redial_interval_min = 4s;
  // Longer than TCP's longest retransmission timeout.
  static constexpr Duration redial_interval_max = 128s;
  // The stall continues across a gap this long, which a new connection needs to be found silent
  // too.
  static constexpr Duration silence_gap_max = 3s;

  [[nodiscard]] bool is_stalled(Instant now) const {
    return last_silence_ >= now - silence_gap_max;
  }

  // TCP doubles its wait too, so only a redial finds out in time that a long fault has healed. A
  // stall that has outlived the timeout was a peer's silence, which does not count towards it.
  [[nodiscard]] Duration patience(Instant now) const {
    if (!is_stalled(now) || now - since_ >= outage_timeout_) return redial_interval_max;
    return std::max(redial_interval_min, (outage_timeout_ - (now - since_)) / 3);
  }

  Duration outage_timeout_;
  Instant since_;
  Instant last_silence_ = Instant::min();
  Instant next_report_;
  Instant next_redial_;
  Duration redial_interval_ = redial_interval_min;
};

}  // namespace tocsin::transport
