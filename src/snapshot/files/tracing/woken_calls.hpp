// A signal wakes a traced thread even if it is ignored, and so does a checkpoint. The kernel goes
// on with most calls as if nothing had happened. These two classes see to the others.
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <map>

#include "base/time.hpp"

namespace tocsin::snapshot::files {

// epoll_wait and sigtimedwait would begin their whole timeout again.
class TimedWaits {
 public:
  // For any trapped call.
  void on_call(pid_t thread, user_regs_struct registers);
  // Returns how long the thread had waited, if the signal has interrupted such a call.
  Duration on_signal(pid_t thread, bool is_ignored);
  void on_gone(pid_t thread) { waits_.erase(thread); }

 private:
  struct Wait {
    Instant began;
    std::uint64_t instruction = 0;
    std::uint64_t timeout = 0;  // The program's argument.
    std::uint64_t passed = 0;   // What the kernel was given in its place.
    bool is_restarted = false;
  };

  std::map<pid_t, Wait> waits_;  // Each thread's newest.
};

// A write to a full pipe or socket would return with only a part done. The thread is sent back to
// write the rest, and then gets the sum as the result of its own call.
class CutWrites {
 public:
  // Call the first at each signal before anything looks at the thread, and the second if the signal
  // is ignored.
  void on_signal(pid_t thread);
  void on_ignored_signal(pid_t thread);
  // Whether the thread's present call is such a rest. It must then stop again as it returns.
  [[nodiscard]] bool is_rest(pid_t thread) const { return calls_.contains(thread); }
  void on_rest_returned(pid_t thread, const user_regs_struct& registers);
  void on_gone(pid_t thread) { calls_.erase(thread); }

 private:
  void go_on(pid_t thread, const user_regs_struct& call);

  std::map<pid_t, user_regs_struct> calls_;  // As the program is to find them, with the sum so far.
};

}  // namespace tocsin::snapshot::files
