// Real-time priority, where this user may have it. Everything works without.
#pragma once

#include <sys/types.h>

namespace tocsin::agent {

// Lets the calling thread run ahead of computing ranks. Threads and processes that it starts
// afterwards have ordinary priority.
void raise_priority();

// While this lives, an ordinary process runs ahead of those that compute, though still behind the
// calling thread. It does nothing unless that thread's own priority was raised.
class PriorityLoan {
 public:
  explicit PriorityLoan(pid_t borrower);
  PriorityLoan(const PriorityLoan&) = delete;
  PriorityLoan& operator=(const PriorityLoan&) = delete;
  ~PriorityLoan();

  [[nodiscard]] bool was_made() const { return borrower_ != 0; }

 private:
  pid_t borrower_ = 0;  // Zero if nothing was lent.
};

}  // namespace tocsin::agent
