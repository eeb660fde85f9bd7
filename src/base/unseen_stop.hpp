// What it takes to stop a process and let it go on, without the program noticing.
#pragma once

#include <sys/ptrace.h>
#include <sys/types.h>
#include <sys/user.h>

#include <cerrno>
#include <csignal>
#include <cstddef>

namespace tocsin {

// The functions that take a thread need it in a ptrace stop.
[[nodiscard]] inline bool has_interrupted_call(pid_t thread) {
  user_regs_struct registers{};
  return ::ptrace(PTRACE_GETREGS, thread, nullptr, &registers) == 0 &&
         static_cast<long>(registers.orig_rax) >= 0 && static_cast<long>(registers.rax) == -EINTR;
}

// Calls such as epoll_wait fail with EINTR after any stop, even if no handler runs. This makes the
// kernel start such a call again instead, unless one does.
inline void restart_interrupted_call(pid_t thread) {
  constexpr long restart_unless_handled = -514;  // The kernel's -ERESTARTNOHAND.
  if (!has_interrupted_call(thread)) return;
  ::ptrace(PTRACE_POKEUSER, thread, offsetof(user_regs_struct, rax), restart_unless_handled);
}

// A SIGCONT with this value ends a stop that the runtime began. The tracer does not deliver it.
inline constexpr int unseen_continue_value = 0x6c656173;

inline void continue_unseen(pid_t process) {
  ::sigqueue(process, SIGCONT, {.sival_int = unseen_continue_value});
}

[[nodiscard]] inline bool is_unseen_continue(pid_t thread) {
  siginfo_t info{};
  return ::ptrace(PTRACE_GETSIGINFO, thread, nullptr, &info) == 0 && info.si_signo == SIGCONT &&
         info.si_code == SI_QUEUE && info.si_value.sival_int == unseen_continue_value;
}

}  // namespace tocsin
