#pragma once

#include <sys/types.h>

#include <set>

#include "snapshot/files/journal/journal.hpp"

namespace tocsin::snapshot::files {

// A record of a call by path is true only if nobody changes those names between the look at them
// and the call's return. So a node locks them against the job's other nodes for that long.
//
// Most calls create a lock file for each path, and must then find no total lock. One that removes
// or renames a folder, a symbolic link or a file with several names involves other paths too. It
// creates the total lock, and keeps that until it finds no other.
//
// Each side writes before it reads, as in Dekker's algorithm. Exclusive creation works on every
// shared file system, and flock does not. Nothing here blocks: the caller tries again later. The
// locks of a lost node stay until the undo. Members throw Error.
class NameLocks {
 public:
  struct Claim {
    const Journal* journal = nullptr;  // Null if the call needs no lock.
    std::set<std::string> paths;
    bool is_total = false;

    friend bool operator==(const Claim&, const Claim&) = default;
  };

  explicit NameLocks(JobId job) : job_(job) {}

  // One thread of a node has locks, or contends for them, at a time. It is zero if none does.
  [[nodiscard]] pid_t owner() const { return owner_; }
  [[nodiscard]] bool is_contending() const { return owner_ != 0 && !is_granted_; }
  [[nodiscard]] bool holds(pid_t thread, const Claim& claim) const;
  [[nodiscard]] bool try_lock(pid_t thread, const Claim& claim);
  void unlock();
  // From the start of a rollback until its undo, a lock may be a lost node's, and all are granted.
  void suspend(bool is_suspended);

 private:
  [[nodiscard]] bool try_total(const std::string& folder);
  [[nodiscard]] bool try_paths(const std::string& folder);
  [[nodiscard]] bool create(const std::string& lock);
  void remove_created();

  JobId job_;
  pid_t owner_ = 0;
  Claim claim_;
  bool is_granted_ = false;
  bool is_suspended_ = false;
  std::vector<std::string> created_;
};

// Removes every node's locks. No node that has not been fenced may be using any.
void break_name_locks(const Journal& journal);

}  // namespace tocsin::snapshot::files
