#pragma once

#include "messaging/groups/communicator.hpp"
#include "messaging/io/access.hpp"

namespace tocsin::io {

// An advisory lock on part of a file, among the members of a communicator.
//
// The kernel releases the lock of a process that dies. But a process on an evicted node may be
// stopped, or cut off, and keep its lock for good. So the wait ends with an error at a revoke, or
// soon after a member's death is known, and a restarted job locks other bytes than its last
// attempt.
class RangeLock {
 public:
  RangeLock(messaging::Communicator& comm, int file, Extent range, bool is_exclusive);
  RangeLock(const RangeLock&) = delete;
  RangeLock& operator=(const RangeLock&) = delete;
  ~RangeLock();

  // The lock is held if this is ok.
  [[nodiscard]] const Outcome& outcome() const { return outcome_; }

 private:
  [[nodiscard]] Outcome take(messaging::Communicator& comm, short type) const;
  // Does not wait. Returns an errno value.
  [[nodiscard]] int set(short type) const;

  int file_;
  Extent range_;
  Outcome outcome_;
};

}  // namespace tocsin::io
