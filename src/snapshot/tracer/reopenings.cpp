#include "snapshot/tracer/reopenings.hpp"

#include <fcntl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <unistd.h>

#include "snapshot/files/file_system.hpp"
#include "snapshot/tracer/detours.hpp"

namespace tocsin::snapshot::files {
namespace {

// All zeros if the thread has been killed.
user_regs_struct call_of(pid_t thread) {
  user_regs_struct call{};
  ::ptrace(PTRACE_GETREGS, thread, nullptr, &call);
  return call;
}

auto& flags_in(user_regs_struct& call) { return call.orig_rax == SYS_open ? call.rsi : call.rdx; }

}  // namespace

// The kernel may refuse O_CREAT on another user's file (fs.protected_regular), so that keeps the
// flag.
bool Reopenings::applies_to(pid_t thread, const change::Open& open) const {
  if ((open.flags & (O_CREAT | O_EXCL | O_TRUNC)) != O_CREAT || failed_.contains(thread))
    return false;
  const auto number = call_of(thread).orig_rax;
  if (number != SYS_open && number != SYS_openat) return false;
  const std::optional<Status> found = look_up(open.file);
  return found && found->is_regular() && found->attributes.owner == ::geteuid();
}

void Reopenings::drop_flag(pid_t thread) {
  user_regs_struct call = call_of(thread);
  flags_in(call) ^= O_CREAT;
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &call);
  under_way_.insert(thread);
}

bool Reopenings::on_returned(pid_t thread) {
  constexpr long first_restart_code = 512;  // ERESTARTSYS. The kernel repeats such a call itself.
  if (under_way_.erase(thread) == 0) return false;
  user_regs_struct call = call_of(thread);
  flags_in(call) |= O_CREAT;
  if (const long error = -static_cast<long>(call.rax);
      error > 0 && error < first_restart_code && error != EINTR) {
    failed_.insert(thread);
    call = rewound(call);
  }
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &call);
  return true;
}

}  // namespace tocsin::snapshot::files
