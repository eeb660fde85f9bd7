// Programs reopen a log with O_CREAT in every step, and Fortran opens its inputs so. If a node were
// lost in such a call, the call might land after the rollback and make a file that the job has
// since removed, so the job would have to end. If the file exists, the tracer therefore runs the
// call without O_CREAT. It then changes nothing, and needs neither a record nor a lock.
#pragma once

#include <sys/types.h>

#include <set>

#include "snapshot/files/recording/changes.hpp"

namespace tocsin::snapshot::files {

class Reopenings {
 public:
  // Whether the trapped call of `thread` can do without O_CREAT. Throws LookupError.
  [[nodiscard]] bool applies_to(pid_t thread, const change::Open& open) const;
  // The thread must then stop as its call returns.
  void drop_flag(pid_t thread);
  // For any call. Gives the thread its flag back, and returns true, if it was dropped. A call that
  // has failed, as when the file has just been removed, is made again with the flag.
  [[nodiscard]] bool on_returned(pid_t thread);
  // Its call has started with the flag, or it has ended.
  void forget(pid_t thread) {
    under_way_.erase(thread);
    failed_.erase(thread);
  }

 private:
  std::set<pid_t> under_way_;
  std::set<pid_t> failed_;
};

}  // namespace tocsin::snapshot::files
