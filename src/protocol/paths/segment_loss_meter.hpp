#pragma once

#include <deque>

#include "base/time.hpp"
#include "protocol/paths/loss_meter.hpp"
#include "protocol/paths/messages.hpp"
#include "protocol/paths/segment_count.hpp"

namespace tocsin::protocol {

// Measures the loss of the TCP tests' segments, in one direction. Probes are small datagrams, which
// a cable with bit errors mostly spares, and so does a fault of TCP alone.
//
// The samples are few, so they add up over several windows, and count only where they show more
// loss than chance explains. `probe_loss` is the percentage that the probes have lost.
class SegmentLossMeter {
 public:
  explicit SegmentLossMeter(Duration window) : window_(window) {}

  void on_test(Instant now, SegmentCount segments);
  // Both ends are holding back the job's traffic (traffic_hold.hpp).
  void on_traffic_held(Instant now) { last_held_ = now; }

  [[nodiscard]] LossRate rate(Instant now, int probe_loss) const;
  [[nodiscard]] bool is_clearly_lossy(Instant now, int probe_loss) const;
  // Of the tests of the last few windows that began before `end`.
  [[nodiscard]] LossMeter::Count recent_before(Instant now, Instant end) const;
  [[nodiscard]] LossMeter::Count last_third(Instant now) const { return count(now, window_ / 3); }

 private:
  struct Test {
    Instant began;
    LossMeter::Count segments;
  };

  [[nodiscard]] bool exceeds(Instant now, int probe_loss, int deviations) const;
  [[nodiscard]] LossMeter::Count count(Instant end, Duration length) const;

  Duration window_;
  Instant last_held_ = Instant::min();
  std::deque<Test> tests_;
};

}  // namespace tocsin::protocol
