// Only a signal's handler can cut short a read of /dev/urandom or /dev/zero, so a program without
// handlers may count on the whole. But an ignored signal does so too in a traced process, and if
// another thread takes that signal, the reader never stops for it. So each long read of such a
// device has to stop as it returns, for CutTransfers (woken_calls.hpp).
//
// A filter knows only the descriptor's number, which another file may get later. Most programs read
// a short seed and close the device, and those are spared the filter (added_filters.hpp).
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <set>

#include "snapshot/files/recording/changes.hpp"
#include "snapshot/tracer/added_filters.hpp"

namespace tocsin::snapshot::files {

// Members throw Error.
class EndlessReads {
 public:
  explicit EndlessReads(AddedFilters& filters) : filters_(filters) {}

  // True if the call opens such a device for reading. It must then stop as it returns.
  [[nodiscard]] bool on_open(pid_t thread, const change::Open& open);
  // For any call that has returned.
  void on_returned(pid_t thread, const user_regs_struct& call);
  void on_gone(pid_t thread) { openers_.erase(thread); }

 private:
  AddedFilters& filters_;
  std::set<pid_t> openers_;
};

}  // namespace tocsin::snapshot::files
