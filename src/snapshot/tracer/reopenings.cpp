#include "snapshot/tracer/reopenings.hpp"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "snapshot/files/file_system.hpp"
#include "snapshot/tracer/detours.hpp"
#include "snapshot/tracer/stops.hpp"

namespace tocsin::snapshot::files {
namespace {

bool allows_local = true;

// All zeros if the thread has been killed.
user_regs_struct call_of(pid_t thread) { return registers_of(thread).value_or(user_regs_struct()); }

}  // namespace

std::optional<mode_t> mode_in_open(pid_t thread) {
  const user_regs_struct call = call_of(thread);
  if (call.orig_rax == SYS_creat) return call.rsi;
  if (call.orig_rax == SYS_open) return call.rdx;
  if (call.orig_rax == SYS_openat) return call.r10;
  return std::nullopt;
}

// The kernel may refuse O_CREAT on another user's file (fs.protected_regular), so that keeps the
// flag.
void allow_local_reopenings(bool are_allowed) { allows_local = are_allowed; }

bool Reopenings::applies_to(pid_t thread, const change::Open& open) const {
  if ((open.flags & (O_CREAT | O_EXCL | O_TRUNC)) != O_CREAT || has_failed(thread) ||
      !mode_in_open(thread))
    return false;
  const std::optional<Status> found = look_up(open.file);
  return found && found->is_regular() && found->attributes.owner == ::geteuid() &&
         (allows_local || caching_of(open.file, found->id.device) != Caching::none);
}

void Reopenings::drop_flags(pid_t thread) {
  user_regs_struct call = under_way_[thread] = call_of(thread);
  if (call.orig_rax == SYS_creat) {
    call.orig_rax = SYS_open;
    call.rsi = O_WRONLY;
  }
  (call.orig_rax == SYS_open ? call.rsi : call.rdx) &= ~(O_CREAT | O_EXCL | O_TRUNC);
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &call);
}

std::optional<long> Reopenings::on_returned(pid_t thread) {
  constexpr long first_restart_code = 512;  // ERESTARTSYS. The kernel repeats such a call itself.
  const auto returned = under_way_.extract(thread);
  if (!returned) return std::nullopt;
  user_regs_struct& call = returned.mapped();
  const auto result = static_cast<long>(call.rax = call_of(thread).rax);
  if (result < 0 && -result < first_restart_code && result != -EINTR) {
    failed_.insert(thread);
    call = rewound(call);
  }
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &call);
  return result;
}

}  // namespace tocsin::snapshot::files
