#include "snapshot/tracer/signal_reads.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/signalfd.h>

#include <algorithm>
#include <array>

#include "snapshot/family/remote.hpp"
#include "snapshot/files/file_system.hpp"
#include "snapshot/image/offset_use.hpp"
#include "snapshot/tracer/added_filters.hpp"
#include "snapshot/tracer/detours.hpp"

namespace tocsin::snapshot::files {
namespace {

bool is_signal_descriptor(pid_t thread, std::uint64_t descriptor) {
  return read_link(fmt::format("/proc/{}/fd/{}", thread, static_cast<int>(descriptor))) ==
         "anon_inode:[signalfd]";
}

bool makes_descriptor(const user_regs_struct& call) {
  return call.orig_rax == SYS_signalfd4 || duplicates(call);
}

}  // namespace

bool duplicates(const user_regs_struct& call) {
  const auto command = static_cast<int>(call.rsi);
  return call.orig_rax == SYS_dup || call.orig_rax == SYS_dup2 || call.orig_rax == SYS_dup3 ||
         (call.orig_rax == SYS_fcntl && (command == F_DUPFD || command == F_DUPFD_CLOEXEC));
}

bool SignalReads::is_watched(const user_regs_struct& call) {
  return call.orig_rax == SYS_read || makes_descriptor(call);
}

std::vector<siginfo_t> SignalReads::taken_by(pid_t thread, const user_regs_struct& call) {
  std::vector<siginfo_t> taken;
  if (call.orig_rax != SYS_read || static_cast<long>(call.rax) <= 0 ||
      !is_signal_descriptor(thread, call.rdi)) {
    return taken;
  }
  for (std::uint64_t offset = 0; offset < call.rax; offset += sizeof(signalfd_siginfo)) {
    const auto record = family::read_remote<signalfd_siginfo>(thread, call.rsi + offset);
    if (!record) break;
    siginfo_t& info = taken.emplace_back();
    info.si_signo = static_cast<int>(record->ssi_signo);
    info.si_code = record->ssi_code;
    info.si_pid = static_cast<pid_t>(record->ssi_pid);
  }
  return taken;
}

int SignalReads::made_by(pid_t thread, const user_regs_struct& call) {
  const auto result = static_cast<int>(call.rax);
  return makes_descriptor(call) && result >= 0 && is_signal_descriptor(thread, result) ? result
                                                                                       : -1;
}

void SignalReads::watch(pid_t thread, const user_regs_struct& call, int descriptor) {
  const auto filter = place_filter(thread, call, image::descriptor_filter(std::array{descriptor}));
  Detour detour{.call = call, .filter = filter.value_or(0)};
  if (!filter || ::ptrace(PTRACE_GETSIGMASK, thread, sizeof detour.blocked, &detour.blocked) < 0 ||
      !begin_detour(thread, call)) {
    return;
  }
  // A handler would overwrite the filter, and make calls of its own.
  ::ptrace(PTRACE_SETSIGMASK, thread, sizeof image::all_signals, &image::all_signals);
  detours_[thread] = detour;
}

bool SignalReads::on_call(pid_t thread) const {
  const auto found = detours_.find(thread);
  if (found == detours_.end()) return false;
  substitute_filter(thread, found->second.filter);
  return true;
}

bool SignalReads::on_returned(pid_t thread) {
  const auto entry = detours_.extract(thread);
  if (!entry) return false;
  const Detour& detour = entry.mapped();
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &detour.call);
  ::ptrace(PTRACE_SETSIGMASK, thread, sizeof detour.blocked, &detour.blocked);
  return true;
}

}  // namespace tocsin::snapshot::files
