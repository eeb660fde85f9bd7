#pragma once

#include <optional>

#include "base/time.hpp"
#include "protocol/paths/messages.hpp"
#include "protocol/paths/thresholds.hpp"
#include "protocol/settings.hpp"

namespace tocsin::protocol {

// One node's part in telling load from a fault. A sound port whose queue the job keeps full loses
// probes just as a bad port does. So before the proposer evicts a node whose paths lose packets, it
// has every node hold back the data of its ranks and its checkpoints, while the path tests go on.
//
//   only full   The queue drains, the paths turn good, and the proposer ends the hold.
//   bad         The hold runs its full length and ends by itself. The paths are still bad, and now
//               that is evidence of a fault.
//
// The hold never waits for traffic to drain, which through a bad port could take minutes.
class TrafficHold {
 public:
  explicit TrafficHold(const Settings& settings) : length_(thresholds::hold_length(settings)) {}

  // Returns whether a hold began, or ended early.
  bool obey(Instant now, HoldOrder order) {
    if (order == HoldOrder::begin && (!until_ || now >= *until_ + thresholds::hold_gap_min)) {
      until_ = now + length_;
    } else if (order == HoldOrder::end && phase(now) == HoldPhase::holding) {
      until_.reset();
    } else {
      return false;
    }
    return true;
  }

  [[nodiscard]] HoldPhase phase(Instant now) const {
    if (!until_) return HoldPhase::none;
    return now < *until_ ? HoldPhase::holding : HoldPhase::completed;
  }
  // Traffic may flow from this time on, which is usually in the past.
  [[nodiscard]] Instant until() const { return until_.value_or(Instant()); }

 private:
  Duration length_;
  std::optional<Instant> until_;
};

}  // namespace tocsin::protocol
