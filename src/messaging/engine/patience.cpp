#include "messaging/engine/patience.hpp"

namespace tocsin::messaging {
namespace {

// Waking costs some tens of microseconds, which is nothing after a wait this long.
constexpr Duration spin_max = 5ms;
// Other jobs may share the machine, so even a process with a core to itself offers it now and then.
constexpr Duration spin_between_yields = 50us;

// Among processes that all wait, a yield passes the core on far more cheaply than a sleep.
constexpr Duration yield_max = 1ms;
// But one that computes keeps the core for a whole time slice, where a sleeper would be woken at
// once.
constexpr Duration slow_yield = 1ms;
constexpr Duration rest_after_slow_yield = 20ms;

}  // namespace

Patience::Step Patience::next_step(Instant now, Duration idle, bool crowded) {
  const bool may_yield = now >= no_yield_until_;
  if (crowded) return may_yield && idle < yield_max ? Step::yield : Step::sleep;
  if (idle < spin_between_yields) return Step::spin;
  if (!may_yield || idle > spin_max) return Step::sleep;
  return now - last_yield_ < spin_between_yields ? Step::spin : Step::yield;
}

void Patience::on_yielded(Instant before, Instant after) {
  last_yield_ = after;
  if (after - before > slow_yield) no_yield_until_ = after + rest_after_slow_yield;
}

}  // namespace tocsin::messaging
