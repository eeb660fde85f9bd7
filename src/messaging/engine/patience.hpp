#pragma once

#include "base/time.hpp"

namespace tocsin::messaging {

// Decides what a process does when it has looked for work and found none.
//
// Spinning is fastest if nobody else wants the core. Among processes that all wait, a yield passes
// the core on several times faster than a sleep. But a process that computes keeps it for a whole
// time slice, where a sleeper would have been woken at once. How long a yield takes tells which of
// the three is the case.
class Patience {
 public:
  enum class Step { spin, yield, sleep };

  // `idle` is how long it has found none. `crowded` says that others are known to need its core.
  [[nodiscard]] Step next_step(Instant now, Duration idle, bool crowded) const;
  void on_yielded(Instant before, Instant after);

 private:
  Instant last_yield_;
  bool core_wanted_ = false;  // Another process ran during the last yield.
  Duration rest_{};
  Instant no_yield_until_;
};

}  // namespace tocsin::messaging
