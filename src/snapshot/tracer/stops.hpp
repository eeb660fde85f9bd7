// What the tracer does with a thread that is stopped for it. These fail only if the thread has been
// killed, which the tracer then learns from `waitpid`.
#pragma once

#include <sys/ptrace.h>
#include <sys/types.h>
#include <sys/user.h>

#include <optional>

namespace tocsin::snapshot::files {

// Whether SIGKILL has taken the thread on to its stop at PTRACE_EVENT_EXIT, which WriterSyncs needs
// and has yet to learn of. To resume the thread would end that stop unseen.
[[nodiscard]] bool has_reached_needed_exit(pid_t thread);

inline void resume(pid_t thread, long signal = 0) {
  if (!has_reached_needed_exit(thread)) ::ptrace(PTRACE_CONT, thread, nullptr, signal);
}

inline void resume_until_return(pid_t thread) {
  if (!has_reached_needed_exit(thread)) ::ptrace(PTRACE_SYSCALL, thread, nullptr, nullptr);
}

[[nodiscard]] inline std::optional<user_regs_struct> registers_of(pid_t thread) {
  user_regs_struct registers{};
  if (::ptrace(PTRACE_GETREGS, thread, nullptr, &registers) != 0) return std::nullopt;
  return registers;
}

// The kernel skips a trapped call whose number is -1, and leaves its result as it finds it.
inline void skip_call(pid_t thread, user_regs_struct registers, long result,
                      bool stops_again = false) {
  registers.orig_rax = -1;
  registers.rax = result;
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
  stops_again ? resume_until_return(thread) : resume(thread);
}

}  // namespace tocsin::snapshot::files
