#pragma once

#include "base/time.hpp"

namespace tocsin::messaging {

// Decides whether a process that has found no work spins, yields or sleeps.
//
// Spinning is fastest if no other process wants the core. If the others are all waiting too, a
// yield passes the core on several times faster than a sleep. But a process that computes keeps the
// core for a whole time slice after a yield, whereas a sleeper would be woken at once. The duration
// of a yield shows which of the three cases holds.
class WaitPolicy {
 public:
  enum class Step { spin, yield, sleep };

  // `idle` is the time since work was last found. `oversubscribed` says that other processes are
  // known to need this core. `waited` is the time since the wait began.
  [[nodiscard]] Step next_step(Instant now, Duration idle, bool oversubscribed,
                               Duration waited = Duration::max()) const;
  void on_yielded(Instant before, Instant after);
  [[nodiscard]] bool is_core_wanted() const { return core_wanted_; }
  // Suspends yielding briefly: other woken ranks need the core, and a revoke is likely to follow.
  void on_death(Instant now);
  [[nodiscard]] bool follows_failure(Instant now) const { return now < after_failure_until_; }

  // An urgent sleeper asks to preempt other processes when it is woken. That speeds up the handling
  // of a fault, but slows ordinary messages, so it is only for a wait that has lasted this long, or
  // that follows a death.
  static constexpr Duration urgent_after = 10ms;
  [[nodiscard]] bool is_urgent(Instant now, Duration idle) const {
    return idle >= urgent_after || follows_failure(now);
  }

 private:
  Instant last_yield_;
  bool core_wanted_ = false;  // Another process ran during the last yield.
  Duration yield_backoff_{};
  Instant no_yield_until_;
  Instant after_failure_until_;
};

}  // namespace tocsin::messaging
