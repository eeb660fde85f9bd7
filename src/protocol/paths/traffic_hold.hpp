#pragma once

#include <optional>

#include "base/time.hpp"
#include "protocol/paths/messages.hpp"
#include "protocol/paths/thresholds.hpp"
#include "protocol/settings.hpp"

namespace tocsin::protocol {

// One node's part in telling load from a fault. A sound port whose queue the job keeps full loses
// probes, fails TCP tests and stalls links just as a bad port does. So before the proposer evicts a
// node for paths that lose packets or end at a loaded port, it has every node hold back the data of
// its ranks and its checkpoints, while the path tests go on.
//
//   only full   The queue drains, the paths turn good, and the proposer ends the hold.
//   bad         The hold runs its full length and ends by itself. The paths are still bad, and now
//               that is evidence of a fault.
//   in doubt    The port stays loaded, and its paths stay bad. Nobody is blamed. A file server may
//               be loading it, or it may be so slow that the tests alone overflow its queue.
//
// The hold never waits for traffic to drain, which through a bad port could take minutes.
class TrafficHold {
 public:
  explicit TrafficHold(const Settings& settings) : length_(thresholds::hold_length(settings)) {}

  // Returns whether a hold began, or ended early.
  bool obey(Instant now, HoldOrder order) {
    if (order == HoldOrder::begin && (!until_ || now >= *until_ + thresholds::hold_gap_min)) {
      until_ = now + length_;
      was_overflowing_ = was_relieved_ = still_drops_tails_ = false;
    } else if (order == HoldOrder::end && phase(now) == HoldPhase::holding) {
      until_.reset();
    } else {
      return false;
    }
    return true;
  }

  [[nodiscard]] HoldPhase phase(Instant now) const {
    if (!until_) return HoldPhase::none;
    if (now < *until_) return HoldPhase::holding;
    const bool stayed_full = was_overflowing_ && (!was_relieved_ || still_drops_tails_);
    return stayed_full ? HoldPhase::futile : HoldPhase::completed;
  }
  // Call it throughout a hold. A queue at the node's port troubles most of its paths, not just one.
  void observe(Instant now, bool is_port_loaded, bool are_most_paths_doubtful, bool drops_tails) {
    still_drops_tails_ = drops_tails;
    was_overflowing_ |= are_most_paths_doubtful;
    // Relief counts only if the tests have time left to show it.
    was_relieved_ |= !is_port_loaded && now + thresholds::tcp_test_interval <= until();
  }
  // Traffic may flow from this time on, which is usually in the past.
  [[nodiscard]] Instant until() const { return until_.value_or(Instant()); }

 private:
  Duration length_;
  std::optional<Instant> until_;
  bool was_overflowing_ = false;
  bool was_relieved_ = false;
  bool still_drops_tails_ = false;  // See LossMeter::TailDrop.
};

}  // namespace tocsin::protocol
