#pragma once

#include <optional>

#include "messaging/groups/communicator.hpp"
#include "messaging/io/access.hpp"
#include "messaging/one_sided/message_window.hpp"

namespace tocsin::io {

// How the ranks that have opened a file exclude each other: by fcntl, or by one lock that rank 0
// serves for the whole file, where fcntl may not reach other nodes or a dead holder's lock must not
// come free. A window's rule then holds, that any member's death fails it.
class Locks {
 public:
  // `deaths` is the same at every member: how many one of them knew of when they opened the file.
  Locks(messaging::Communicator& comm, bool by_messages, std::uint64_t deaths);

  // Every member has to call this at once, while none of them holds an fcntl lock.
  void go_by_messages();

 private:
  friend class RangeLock;

  [[nodiscard]] messaging::Status lock_at_server();
  void unlock_at_server();

  messaging::Communicator& comm_;
  std::uint64_t deaths_;
  std::optional<messaging::one_sided::MessageWindow> window_;
  bool is_busy_ = false;  // Some thread of this process holds the window's lock, or waits for it.
};

// An advisory lock on part of a file, among the members of a communicator.
//
// The kernel releases the lock of a process that dies. But a process on an evicted node may be
// stopped, or cut off, and keep its lock for good. So the wait ends with an error at a revoke, or
// soon after a member's death is known, and a job that has restarted, or has opened the file since
// a death, locks other bytes than before.
class RangeLock {
 public:
  RangeLock(Locks& locks, int file, Extent range, bool is_exclusive);
  RangeLock(const RangeLock&) = delete;
  RangeLock& operator=(const RangeLock&) = delete;
  ~RangeLock();

  // The lock is held if this is ok.
  [[nodiscard]] const Outcome& outcome() const { return outcome_; }

 private:
  [[nodiscard]] Outcome take(short type) const;
  // Does not wait. Returns an errno value.
  [[nodiscard]] int set(short type) const;

  Locks& locks_;
  int file_;
  Extent range_;
  Outcome outcome_;
};

}  // namespace tocsin::io
