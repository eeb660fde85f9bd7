#pragma once

#include <linux/filter.h>
#include <sys/types.h>
#include <sys/user.h>

#include <csignal>
#include <map>
#include <vector>

#include "snapshot/image/signals.hpp"

namespace tocsin::snapshot::files {

// Whether a call makes a copy of a descriptor.
[[nodiscard]] bool duplicates(const user_regs_struct& call);

// A read from a signalfd takes a signal without a stop, and to trap all reads would slow every
// program. So a process that has made a signalfd is given one more seccomp filter, for that number
// alone. A restored process has such filters of its own (image/old_senders.hpp).
class SignalReads {
 public:
  // Whether a trapped call must stop again as it returns.
  [[nodiscard]] static bool is_watched(const user_regs_struct& call);
  // The signals that a call has given, if it was a read from a signalfd.
  [[nodiscard]] static std::vector<siginfo_t> taken_by(pid_t thread, const user_regs_struct& call);
  // The signalfd that a call has made or duplicated, or -1.
  [[nodiscard]] static int made_by(pid_t thread, const user_regs_struct& call);

  // Sends the thread on a detour, from the call that has just returned, to add the filter.
  // That serves for the copy of an inherited descriptor too (inherited_offsets.hpp).
  void watch(pid_t thread, const user_regs_struct& call, int descriptor);
  // For any trapped call, and any that has returned. True if it is that detour's.
  [[nodiscard]] bool on_call(pid_t thread) const;
  [[nodiscard]] bool on_returned(pid_t thread);
  void on_gone(pid_t thread) { detours_.erase(thread); }

 private:
  struct Detour {
    user_regs_struct call;
    image::SignalSet blocked = 0;
    std::uint64_t filter = 0;  // Its address.
  };

  std::map<pid_t, Detour> detours_;
};

}  // namespace tocsin::snapshot::files
