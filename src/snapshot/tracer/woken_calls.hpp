// A signal wakes a traced thread even if it is ignored, and so does a checkpoint. The kernel goes
// on with most calls as if nothing had happened. These two classes see to the others.
//
// Another thread may take the signal first, and then the woken one never stops for it. So a call
// that returns early is at once set to go on, and that is taken back if a signal's stop follows.
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <csignal>
#include <map>
#include <optional>

#include "base/time.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::snapshot::files {

[[nodiscard]] bool is_ignored(pid_t thread, int signal);

// epoll_wait and sigtimedwait would fail with EINTR, or begin their whole timeout again.
class TimedWaits {
 public:
  // For any trapped call. True if it is such a wait, which must then stop again as it returns.
  [[nodiscard]] bool on_call(pid_t thread, user_regs_struct registers);
  // For any call that has returned. The result is the signal that sigtimedwait has taken, if any.
  [[nodiscard]] std::optional<siginfo_t> on_returned(pid_t thread, user_regs_struct& registers);
  // Sends the thread back into the wait from which it has just returned.
  void repeat(pid_t thread, const user_regs_struct& call);
  // Call this at each signal before anything looks at the thread.
  void before_signal(pid_t thread);
  // Returns how long the thread had waited, if the signal has interrupted such a call.
  Duration on_signal(pid_t thread, bool is_ignored);
  void on_gone(pid_t thread) { waits_.erase(thread); }

 private:
  struct Wait {
    Instant began;
    std::uint64_t instruction = 0;
    std::uint64_t timeout = 0;  // The program's argument.
    bool is_restarted = false;
    bool has_borrowed_info = false;  // The program has passed null for the signal's details.
    std::optional<user_regs_struct> failed;  // As the call had returned, until it begins again.
  };

  std::map<pid_t, Wait> waits_;  // Each thread's newest.
};

// A transfer, such as a write to a full pipe, would return with only a part done. The thread is
// sent back to do the rest, and then gets the sum as the result of its own call.
class CutTransfers {
 public:
  // Whether this trapped call may be cut short. It must then stop again as it returns.
  [[nodiscard]] static bool is_exposed(pid_t thread, const user_regs_struct& call);
  void on_returned(pid_t thread, const user_regs_struct& registers);
  // Call the first at each signal before anything looks at the thread, and the second if the signal
  // is ignored.
  void on_signal(pid_t thread);
  void on_ignored_signal(pid_t thread);
  // For any trapped call. True if it is such a rest, which must then stop again as it returns.
  [[nodiscard]] bool on_call(pid_t thread) const;
  // For a trapped copy_file_range, whose rest the park signal's handler does (short_transfer.hpp).
  void on_copy(pid_t thread, const Tracee& call);
  [[nodiscard]] std::uint64_t copy_size_of(pid_t thread) const;
  void on_gone(pid_t thread);

 private:
  struct Transfer {
    user_regs_struct call;  // As the program is to find it, with the sum so far.
    image::SystemCall rest;
  };

  void go_on(pid_t thread, const user_regs_struct& call);

  std::map<pid_t, Transfer> calls_;
  std::map<pid_t, std::uint64_t> copy_sizes_;  // Of each thread's last, if it was within one file.
};

}  // namespace tocsin::snapshot::files
