#pragma once

#include <optional>

#include "messaging/groups/communicator.hpp"
#include "messaging/io/access.hpp"
#include "messaging/one_sided/message_window.hpp"

namespace tocsin::io {

// How the ranks that have opened a file exclude each other: by fcntl, or, where its locks may not
// reach other nodes, by one lock that rank 0 serves for the whole file. A window's rule holds for
// that, that any member's death fails it.
class Locks {
 public:
  // `deaths` is the same at every member: how many one of them knew of when they opened the file.
  Locks(messaging::Communicator& comm, bool by_messages, std::uint64_t deaths);

  // Every member has to call this at once, while none of them holds an fcntl lock.
  void go_by_messages();
  // From now on an access to the data takes rank 0's lock as well, which a dead holder keeps. Locks
  // may be held meanwhile, since those that were taken by fcntl still are.
  void guard_data_against_deaths();
  // Reaches rank 0's memory. Only for the holder of a lock, after `go_by_messages`.
  [[nodiscard]] messaging::Status access_server(const messaging::one_sided::Access& access);

 private:
  friend class RangeLock;

  [[nodiscard]] messaging::Status lock_at_server();
  void unlock_at_server();

  messaging::Communicator& comm_;
  std::uint64_t deaths_;
  std::optional<messaging::one_sided::MessageWindow> window_;
  bool goes_by_fcntl_ = true;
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
  enum class Use : std::uint8_t { read, write, shared_pointer };

  RangeLock(Locks& locks, int file, Extent range, Use use);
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
  bool is_held_at_server_ = false;
  bool is_held_by_fcntl_ = false;
};

}  // namespace tocsin::io
