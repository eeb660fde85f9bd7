#include "board/priority.hpp"

#include <sched.h>
#include <sys/resource.h>

#include "board/wakeups.hpp"

namespace tocsin::board {
namespace {

constexpr int boosted_priority = 1;
constexpr int own_priority = boosted_priority + 1;

thread_local bool may_boost = false;

// Always sets SCHED_RESET_ON_FORK, since clearing that flag takes more privilege than setting it.
bool schedule(pid_t thread, int policy, int priority) {
  const sched_param parameters{.sched_priority = priority};
  return ::sched_setscheduler(thread, policy | SCHED_RESET_ON_FORK, &parameters) == 0;
}

}  // namespace

void raise_priority() {
  may_boost = schedule(0, SCHED_RR, own_priority);
  if (!may_boost) schedule(0, SCHED_RR, boosted_priority);
}

void raise_priority_or_shorten_slice() {
  raise_priority();
  // SCHED_RESET_ON_FORK keeps the ranks from inheriting the slice. It would take a negative
  // niceness from them too.
  if (::sched_getscheduler(0) == SCHED_OTHER && ::getpriority(PRIO_PROCESS, 0) >= 0 &&
      schedule(0, SCHED_OTHER, 0))
    wakeups::shorten_slice();
}

bool boost(pid_t target) {
  return may_boost && (::sched_getscheduler(target) & ~SCHED_RESET_ON_FORK) == SCHED_OTHER &&
         schedule(target, SCHED_RR, boosted_priority);
}

void end_boost(pid_t target) {
  if (::sched_getscheduler(target) == (SCHED_RR | SCHED_RESET_ON_FORK))
    schedule(target, SCHED_OTHER, 0);
}

}  // namespace tocsin::board
