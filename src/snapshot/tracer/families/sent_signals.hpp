// How a job signals its own processes. A death by SIGKILL does not say who has sent it, and another
// signal's sender may be gone when it arrives, so the tracer notes these as they happen.
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <optional>

namespace tocsin::snapshot::family {

inline constexpr long pidfd_send_signal_number = 424;  // Older headers lack it.

struct SentSignal {
  pid_t target = 0;  // As for kill(2).
  int signal = 0;
  bool is_like_kill = false;  // It arrives as SI_USER, as one from outside would.
};

// For a thread that is stopped in a call. Empty unless that sends a signal.
[[nodiscard]] std::optional<SentSignal> signal_sent_by(pid_t thread,
                                                       const user_regs_struct& registers);

// Whether it has used the processor time that RLIMIT_CPU allows. It may be a zombie.
[[nodiscard]] bool is_out_of_time(pid_t process);

// True for a thread that is so far into its exit that its children may have been told.
[[nodiscard]] bool has_exited(pid_t thread);

}  // namespace tocsin::snapshot::family
