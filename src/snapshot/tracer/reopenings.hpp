// Programs reopen a log with O_CREAT in every step, and Fortran opens its inputs so. If a node were
// lost in such a call, the call might land after the rollback and make a file that the job has
// since removed, so the job would have to end. If the file exists, the tracer therefore runs the
// call without O_CREAT. It then changes nothing, and needs neither a record nor a lock.
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <map>
#include <set>

#include "snapshot/files/recording/changes.hpp"

namespace tocsin::snapshot::files {

// Of the trapped call of `thread`. Empty for `openat2`, whose flags cannot be dropped.
[[nodiscard]] std::optional<mode_t> mode_in_open(pid_t thread);

// While nodes have views of their own (recording/own_views.hpp), a file on a local disk may be
// there and yet not exist for the caller. No call can then do without O_CREAT on such a disk.
void allow_local_reopenings(bool are_allowed);

class Reopenings {
 public:
  // Whether the trapped call of `thread` can do without O_CREAT. Throws LookupError.
  [[nodiscard]] bool applies_to(pid_t thread, const change::Open& open) const;
  // Drops O_EXCL and O_TRUNC too. The thread must then stop as its call returns.
  void drop_flags(pid_t thread);
  // For any call. If its flags were dropped, this gives them back and returns the result. A call
  // that has failed, as when the file has just been removed, is made again with the flags.
  [[nodiscard]] std::optional<long> on_returned(pid_t thread);
  [[nodiscard]] bool has_failed(pid_t thread) const { return failed_.contains(thread); }
  // Its call has started with the flag, or it has ended.
  void forget(pid_t thread) {
    under_way_.erase(thread);
    failed_.erase(thread);
  }

 private:
  std::map<pid_t, user_regs_struct> under_way_;  // As the program has made each.
  std::set<pid_t> failed_;
};

}  // namespace tocsin::snapshot::files
