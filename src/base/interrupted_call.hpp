// For tracers, which have `thread` in a ptrace stop.
#pragma once

#include <sys/ptrace.h>
#include <sys/types.h>
#include <sys/user.h>

#include <cerrno>
#include <cstddef>

namespace tocsin {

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

}  // namespace tocsin
