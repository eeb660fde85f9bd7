// A call through a descriptor is recorded for the file that the descriptor has when the call is
// looked at. If another thread then ran `dup2(other, descriptor)` before the kernel had looked too,
// the call would change `other` with no record. Programs do that to rotate a log.
//
// So within one process, such a *swap* and the calls through its descriptor never overlap:
// whichever comes second stays stopped until the first has returned. The same goes for a covered
// write.
//
// A `close` and an `open` make a swap too. The first does not stop, so the call that could take
// the free number waits, until the one through the closed descriptor has returned.
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <map>
#include <set>
#include <utility>

#include "snapshot/files/recording/grants.hpp"

namespace tocsin::snapshot::files {

class DescriptorSwaps {
 public:
  explicit DescriptorSwaps(Grants& grants) : grants_(grants) {}

  // The descriptor whose file the call may change. Negative if there is none.
  [[nodiscard]] static int changed_by(const user_regs_struct& call);
  // For any trapped call. False if the thread has to stay stopped for now. Throws Error.
  [[nodiscard]] bool admits(pid_t thread, const user_regs_struct& call);
  // Such a write has to fail at once, since another thread may be about to get that number.
  [[nodiscard]] static bool uses_closed_descriptor(pid_t thread, const user_regs_struct& call);
  // Whether the thread's call has been admitted as one of the two kinds. It then has to stop as it
  // returns.
  [[nodiscard]] bool is_in_call(pid_t thread) const {
    return users_.contains(thread) || swappers_.contains(thread);
  }
  // Then the thread's process must get no grant for that descriptor. Throws Error.
  [[nodiscard]] bool is_being_swapped(pid_t thread, int descriptor) const;
  // The thread has stopped again or ended, or its call is not to run.
  void forget(pid_t thread);

  // Nothing announces the end of a covered write, so these have to be tried again at intervals.
  [[nodiscard]] bool holds_threads() const { return !held_.empty(); }
  [[nodiscard]] std::set<pid_t> take_held() { return std::exchange(held_, {}); }

 private:
  [[nodiscard]] bool is_in_use(pid_t thread, int descriptor);
  [[nodiscard]] bool is_closed_one_in_use(pid_t thread);

  Grants& grants_;
  std::map<pid_t, int> users_;     // The descriptor of each thread's call.
  std::map<pid_t, int> swappers_;  // Also those that are held, or busy writers would starve them.
  std::set<pid_t> held_;
};

}  // namespace tocsin::snapshot::files
