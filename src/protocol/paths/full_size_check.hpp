#pragma once

#include "base/time.hpp"
#include "protocol/paths/thresholds.hpp"

namespace tocsin::protocol {

// Whether the agents' largest datagrams arrive on a path where small ones do. TCP may pass where
// they do not, since its segments are fitted to the path. A control link that is stuck on one could
// otherwise be compared only with paths that have never had to carry any.
class FullSizeCheck {
 public:
  void on_probe(Instant now, bool is_full_size) {
    if (is_full_size || last_probe_ < now - thresholds::answer_gap_max) missing_since_ = now;
    last_probe_ = now;
  }
  // For how long only small probes have been arriving.
  [[nodiscard]] Duration missing_for(Instant now) const {
    return last_probe_ < now - thresholds::answer_gap_max ? 0s : last_probe_ - missing_since_;
  }
  // Whether to ask the peer for one in each round.
  [[nodiscard]] bool is_due(Instant now) const { return missing_for(now) >= 1s; }

 private:
  Instant last_probe_ = Instant::min();
  Instant missing_since_;
};

}  // namespace tocsin::protocol
