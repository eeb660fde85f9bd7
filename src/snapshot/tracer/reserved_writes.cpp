#include "snapshot/tracer/reserved_writes.hpp"

#include <sys/syscall.h>

#include <algorithm>

#include "snapshot/files/file_system.hpp"
#include "snapshot/files/room.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/signals.hpp"
#include "snapshot/tracer/detours.hpp"
#include "snapshot/tracer/stops.hpp"

namespace tocsin::snapshot::files {
namespace {

user_regs_struct at_offset(user_regs_struct call, long offset) {
  if (call.orig_rax == SYS_write) call.orig_rax = SYS_pwrite64;
  if (call.orig_rax == SYS_writev) call.orig_rax = SYS_pwritev;
  call.r10 = offset;
  return call;
}

}  // namespace

long ReservedWrites::Write::written() const { return std::max(static_cast<long>(call.rax), 0L); }

bool ReservedWrites::begin(pid_t thread, std::uint64_t size) {
  constexpr std::uint64_t write_size_max = 0x7ffff000;  // The kernel's limit for one call.
  Write write{registers_of(thread).value_or(user_regs_struct()),
              static_cast<long>(std::min(size, write_size_max))};
  const auto number = write.call.orig_rax;
  if ((number != SYS_write && number != SYS_writev && number != SYS_pwritev2) ||
      ::ptrace(PTRACE_GETSIGMASK, thread, sizeof write.signal_mask, &write.signal_mask) != 0)
    return false;
  ::ptrace(PTRACE_SETSIGMASK, thread, sizeof image::all_signals, &image::all_signals);
  substitute_call(
      thread, {SYS_lseek, {write.call.rdi, static_cast<std::uint64_t>(write.reserved), SEEK_CUR}});
  writes_[thread] = write;
  return true;
}

bool ReservedWrites::on_call(pid_t thread) const {
  const auto found = writes_.find(thread);
  if (found == writes_.end() || found->second.stage != Write::Stage::giving_back) return false;
  const Write& write = found->second;
  substitute_call(
      thread,
      {SYS_lseek,
       {write.call.rdi, static_cast<std::uint64_t>(write.written() - write.reserved), SEEK_CUR}});
  return true;
}

ReservedWrites::Next ReservedWrites::on_returned(pid_t thread, long result) {
  using enum Write::Stage;
  Write& write = writes_.at(thread);
  if (write.stage == reserving) {
    write.stage = writing;
    if (result < 0) write.reserved = 0;  // The program's own call gives the right error.
    write.offset = result - write.reserved;
    const user_regs_struct next =
        rewound(result < 0 ? write.call : at_offset(write.call, write.offset));
    ::ptrace(PTRACE_SETREGS, thread, nullptr, &next);
    return Next::goes_on;
  }
  if (write.stage == writing) {
    write.stage = giving_back;
    write.call.rax = result;
    if (write.written() < write.reserved && result != -EBADF && begin_detour(thread, write.call))
      return Next::goes_on;
  } else if (result >= 0 && result != write.offset + write.written()) {
    // Another write has gone in behind the gap, so this one has been torn.
    recover_lost_writes(
        last_name_of(Tracee(thread, {}).descriptor(static_cast<int>(write.call.rdi))));
    return Next::stays;
  }
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &write.call);
  ::ptrace(PTRACE_SETSIGMASK, thread, sizeof write.signal_mask, &write.signal_mask);
  writes_.erase(thread);
  return Next::returns;
}

}  // namespace tocsin::snapshot::files
