#include "board/process_slot.hpp"

#include <algorithm>
#include <memory>

namespace tocsin::board {

void ProcessSlot::reset() {
  doorbell.finish();
  wakeup_pending = false;
  priority_boosted = false;
  may_stop_itself = false;
  has_stopped_itself = false;
  is_initialized = false;
  is_outside_mpi = false;
  never_restores = false;
  ending = Ending::unwatched;
  may_execute = false;
  operations = 0;
  waited = Duration();
  liveness_lock.reset();
  wait.erase();
  blocked_since = Instant();
  network_call.erase();
  std::ranges::uninitialized_value_construct(counters_);
  newest_ = 0;
}

void ProcessSlot::switch_to(ContextId group) {
  auto* counter = std::ranges::find_if(
      counters_, [&](const CollectiveCounter& each) { return each.group == group; });
  if (counter == counters_.end()) {
    counter = std::ranges::min_element(counters_, {}, &CollectiveCounter::last_used);
    // In this order, a kill between the stores cannot credit the new group with the old count.
    counter->count = 0;
    counter->group = group;
  }
  counter->last_used = counters_[newest_].last_used + 1;
  newest_ = static_cast<std::uint32_t>(counter - counters_.begin());
}

CompletedCollectives ProcessSlot::completed_collectives() const {
  CompletedCollectives counts;
  std::ranges::transform(counters_, counts.begin(), [](const CollectiveCounter& counter) {
    return CollectiveCount{counter.group, counter.count};
  });
  return counts;
}

}  // namespace tocsin::board
