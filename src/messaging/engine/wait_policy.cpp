#include "messaging/engine/wait_policy.hpp"

#include <algorithm>

namespace tocsin::messaging {
namespace {

// A wake-up usually costs some tens of microseconds. But in a virtual machine it can take
// milliseconds, and then sends the ranks that wait for this one to sleep too, call after call. So a
// process with its own core stays awake this far into a wait (journal/corners.md).
constexpr Duration first_sleep = 200ms;
// Later in the wait, it spins for this long after any work.
constexpr Duration spin_max = 5ms;
constexpr Duration yield_max = 1ms;
// Other jobs may share the machine, so even a process with its own core yields now and then.
constexpr Duration spin_between_yields = 20us;

constexpr Duration uncontended_yield_max = 2us;
constexpr Duration slow_yield = 2ms;
// How long to avoid yielding after a slow yield. Each try may cost a time slice, so the backoff
// grows while yields stay slow.
constexpr Duration yield_backoff_min = 10ms;
constexpr Duration yield_backoff_max = 640ms;

constexpr Duration after_failure_time = 1ms;

}  // namespace

WaitPolicy::Step WaitPolicy::next_step(Instant now, Duration idle, bool oversubscribed,
                                       Duration waited) const {
  const bool may_yield = now >= no_yield_until_ && now >= after_failure_until_;
  if (oversubscribed || core_wanted_)
    return may_yield && idle < yield_max ? Step::yield : Step::sleep;
  if (idle > spin_max && waited > first_sleep) return Step::sleep;
  const bool due = idle >= spin_between_yields && now - last_yield_ >= spin_between_yields;
  return due ? Step::yield : Step::spin;
}

void WaitPolicy::on_death(Instant now) { after_failure_until_ = now + after_failure_time; }

void WaitPolicy::on_yielded(Instant before, Instant after) {
  last_yield_ = after;
  core_wanted_ = after - before > uncontended_yield_max;
  if (after - before <= slow_yield) return;
  yield_backoff_ = before - no_yield_until_ < yield_backoff_
                       ? std::min(4 * yield_backoff_, yield_backoff_max)
                       : yield_backoff_min;
  no_yield_until_ = after + yield_backoff_;
}

}  // namespace tocsin::messaging
