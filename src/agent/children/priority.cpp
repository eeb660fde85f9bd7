#include "agent/children/priority.hpp"

#include <sched.h>

namespace tocsin::agent {
namespace {

constexpr int lent_priority = 1;
constexpr int own_priority = lent_priority + 1;

thread_local bool may_lend = false;

// The flag is there even in going back, since it takes more privilege to drop it than to set it.
bool schedule(pid_t thread, int policy, int priority) {
  const sched_param parameters{.sched_priority = priority};
  return ::sched_setscheduler(thread, policy | SCHED_RESET_ON_FORK, &parameters) == 0;
}

}  // namespace

void raise_priority() {
  may_lend = schedule(0, SCHED_RR, own_priority);
  if (!may_lend) schedule(0, SCHED_RR, lent_priority);
}

PriorityLoan::PriorityLoan(pid_t borrower) {
  if (!may_lend || (::sched_getscheduler(borrower) & ~SCHED_RESET_ON_FORK) != SCHED_OTHER) return;
  if (schedule(borrower, SCHED_RR, lent_priority)) borrower_ = borrower;
}

PriorityLoan::~PriorityLoan() {
  if (borrower_ != 0) schedule(borrower_, SCHED_OTHER, 0);
}

}  // namespace tocsin::agent
