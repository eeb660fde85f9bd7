#include "snapshot/tracer/woken_calls.hpp"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "snapshot/family/remote.hpp"
#include "snapshot/files/file_system.hpp"
#include "snapshot/image/call_timeout.hpp"
#include "snapshot/image/short_transfer.hpp"
#include "snapshot/tracer/detours.hpp"
#include "snapshot/tracer/transfer_completion.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr long restart_if_asked = -512;        // The kernel's -ERESTARTSYS.
constexpr long restart_unless_handled = -514;  // The kernel's -ERESTARTNOHAND.

unsigned long long* timeout_argument(user_regs_struct& registers) {
  switch (registers.orig_rax) {
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
    case image::epoll_pwait2_number:
      return &registers.r10;
    case SYS_rt_sigtimedwait:
      return &registers.rdx;
    default:
      return nullptr;
  }
}

// The argument for what is left of `timeout`.
std::uint64_t shorten(pid_t thread, const user_regs_struct& registers, std::uint64_t timeout,
                      Duration waited) {
  if (registers.orig_rax == SYS_epoll_wait || registers.orig_rax == SYS_epoll_pwait)
    return static_cast<int>(timeout) < 0
               ? timeout
               : std::max<long>(static_cast<int>(timeout) - waited / 1ms, 0);
  const std::optional<timespec> whole = family::read_remote<timespec>(thread, timeout);
  if (!whole || whole->tv_sec > INT_MAX) return timeout;
  const Duration left = std::max(whole->tv_sec * 1s + whole->tv_nsec * 1ns - waited, 0ns);
  const timespec rest{left / 1s, left % 1s / 1ns};
  const std::uint64_t place = registers.rsp - stack_in_use - sizeof rest;
  return family::write_remote(thread, place, &rest, sizeof rest) ? place : timeout;
}

// The kernel's codes for a call that was woken before it had done anything.
bool is_restart(std::uint64_t result) {
  return static_cast<long>(result) <= restart_if_asked &&
         static_cast<long>(result) >= restart_unless_handled;
}

// Nothing is recorded of a write to these.
bool is_stream(pid_t thread, int descriptor) {
  const std::optional<Status> status =
      cached_status_of(fmt::format("/proc/{}/fd/{}", thread, descriptor));
  return status && (status->is_pipe() || S_ISSOCK(status->attributes.mode) ||
                    S_ISCHR(status->attributes.mode));
}

}  // namespace

bool is_ignored(pid_t thread, int signal) {
  const auto is_in = [&](std::string_view set) {
    const auto bits = std::strtoull(proc_field(thread, "status", set).c_str(), nullptr, 16);
    return (bits >> (signal - 1) & 1) != 0;
  };
  const bool by_default =
      signal == SIGCHLD || signal == SIGWINCH || signal == SIGURG || signal == SIGCONT;
  return by_default ? !is_in("SigCgt") : is_in("SigIgn");
}

bool TimedWaits::on_call(pid_t thread, user_regs_struct registers) {
  unsigned long long* timeout = timeout_argument(registers);
  if (timeout == nullptr) return false;
  Wait& wait = waits_[thread];
  wait.failed.reset();
  if (std::exchange(wait.is_restarted, false) && wait.instruction == registers.rip &&
      wait.timeout == *timeout) {
    *timeout = shorten(thread, registers, wait.timeout, Clock::now() - wait.began);
  } else {
    wait = {Clock::now(), registers.rip, *timeout};
  }
  // Only the details tell whether a signal is from outside the job.
  wait.has_borrowed_info = registers.orig_rax == SYS_rt_sigtimedwait && registers.rsi == 0;
  if (wait.has_borrowed_info)
    registers.rsi = registers.rsp - stack_in_use - sizeof(timespec) - sizeof(siginfo_t);
  if (wait.has_borrowed_info || *timeout != wait.timeout)
    ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
  return true;
}

std::optional<siginfo_t> TimedWaits::on_returned(pid_t thread, user_regs_struct& registers) {
  const auto found = waits_.find(thread);
  unsigned long long* timeout = timeout_argument(registers);
  if (timeout == nullptr || found == waits_.end()) return std::nullopt;
  Wait& wait = found->second;
  const auto result = static_cast<long>(registers.rax);
  const std::optional<siginfo_t> taken = registers.orig_rax == SYS_rt_sigtimedwait && result > 0
                                             ? family::read_remote<siginfo_t>(thread, registers.rsi)
                                             : std::nullopt;
  if (std::exchange(wait.has_borrowed_info, false)) registers.rsi = 0;
  *timeout = wait.timeout;
  if (result == -EINTR) {
    wait.failed = registers;
    repeat(thread, registers);
  } else {
    ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
  }
  return taken;
}

void TimedWaits::repeat(pid_t thread, const user_regs_struct& call) {
  waits_[thread].is_restarted = true;
  const user_regs_struct registers = rewound(call);
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
}

void TimedWaits::before_signal(pid_t thread) {
  const auto found = waits_.find(thread);
  if (found == waits_.end() || !found->second.failed) return;
  found->second.is_restarted = false;
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &*found->second.failed);
  found->second.failed.reset();
}

Duration TimedWaits::on_signal(pid_t thread, bool is_ignored) {
  const auto found = waits_.find(thread);
  user_regs_struct registers{};
  if (found == waits_.end() || ::ptrace(PTRACE_GETREGS, thread, nullptr, &registers) < 0) return {};
  Wait& wait = found->second;
  const unsigned long long* timeout = timeout_argument(registers);
  const auto result = static_cast<long>(registers.rax);
  if (timeout == nullptr || *timeout != wait.timeout || registers.rip != wait.instruction ||
      (result != -EINTR && result != restart_unless_handled)) {
    return {};
  }
  // If a handler has been called for one signal, the thread is elsewhere by the next.
  wait.is_restarted = is_ignored;
  return Clock::now() - wait.began;
}

// A write of up to PIPE_BUF bytes to a pipe is done whole or not at all.
bool CutTransfers::is_exposed(pid_t thread, const user_regs_struct& call) {
  if (call.orig_rax == SYS_sendto || call.orig_rax == SYS_sendmsg) return true;
  if (call.orig_rax == SYS_recvfrom || call.orig_rax == SYS_recvmsg) return true;
  if (call.orig_rax == SYS_getrandom) return true;
  const bool may_be_long =
      image::whole_on({static_cast<long>(call.orig_rax)}) == image::WholeOn::endless_device ||
      call.orig_rax == SYS_writev || (call.orig_rax == SYS_write && call.rdx > PIPE_BUF);
  return may_be_long && is_stream(thread, static_cast<int>(call.rdi));
}

// The thread has yet to begin the rest.
void CutTransfers::on_signal(pid_t thread) {
  if (const auto call = calls_.extract(thread))
    ::ptrace(PTRACE_SETREGS, thread, nullptr, &call.mapped().call);
}

void CutTransfers::on_ignored_signal(pid_t thread) {
  user_regs_struct call{};
  if (::ptrace(PTRACE_GETREGS, thread, nullptr, &call) == 0) go_on(thread, call);
}

void CutTransfers::on_returned(pid_t thread, const user_regs_struct& registers) {
  if (!calls_.contains(thread)) return go_on(thread, registers);
  user_regs_struct call = calls_.extract(thread).mapped().call;
  call.rax += std::max(static_cast<long>(registers.rax), 0L);
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &call);
  if (static_cast<long>(registers.rax) > 0 || is_restart(registers.rax)) go_on(thread, call);
}

bool CutTransfers::on_call(pid_t thread) const {
  const auto found = calls_.find(thread);
  if (found != calls_.end()) substitute_call(thread, found->second.rest);
  return found != calls_.end();
}

void CutTransfers::on_copy(pid_t thread, const Tracee& call) {
  copy_sizes_.erase(thread);
  const std::optional<Status> source = cached_status_of(call.descriptor(call.integer(0)));
  const std::optional<Status> target = cached_status_of(call.descriptor(call.integer(2)));
  if (!source || !target || source->id != target->id) return;
  const std::optional<std::uint64_t> offset = call.argument(1) == 0
                                                  ? call.position_of(call.integer(0)).offset
                                                  : call.read<std::uint64_t>(call.argument(1));
  if (!offset || *offset >= source->stamp.size) return;
  copy_sizes_[thread] =
      std::min({call.argument(4), source->stamp.size - *offset, image::transfer_size_max});
}

std::uint64_t CutTransfers::copy_size_of(pid_t thread) const {
  const auto found = copy_sizes_.find(thread);
  return found == copy_sizes_.end() ? 0 : found->second;
}

void CutTransfers::on_gone(pid_t thread) {
  calls_.erase(thread);
  copy_sizes_.erase(thread);
}

void CutTransfers::go_on(pid_t thread, const user_regs_struct& call) {
  const std::optional<image::SystemCall> rest = rest_of_cut_transfer(thread, call);
  if (!rest) return;
  // The rest is not recorded, so it must change no file.
  const bool is_harmless =
      call.orig_rax == SYS_getrandom || is_stream(thread, static_cast<int>(call.rdi));
  if (is_harmless && begin_detour(thread, call)) calls_[thread] = {call, *rest};
}

}  // namespace tocsin::snapshot::files
