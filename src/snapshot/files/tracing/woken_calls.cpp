#include "snapshot/files/tracing/woken_calls.hpp"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <utility>
#include <vector>

#include "snapshot/family/tracing/remote.hpp"
#include "snapshot/image/call_timeout.hpp"
#include "snapshot/image/short_transfer.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr long restart_unless_handled = -514;  // The kernel's -ERESTARTNOHAND.
constexpr int call_instruction_size = 2;
constexpr std::uint64_t stack_in_use = 256;  // The red zone, and the note of tracer_hooks.cpp.

unsigned long long* timeout_argument(user_regs_struct& registers) {
  switch (registers.orig_rax) {
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
    case image::epoll_pwait2_number:
      return &registers.r10;
    case SYS_rt_sigtimedwait:
      return registers.rdx != 0 ? &registers.rdx : nullptr;
    default:
      return nullptr;
  }
}

// The argument for what is left of `timeout`.
std::uint64_t shorten(pid_t thread, const user_regs_struct& registers, std::uint64_t timeout,
                      Duration waited) {
  if (registers.orig_rax == SYS_epoll_wait || registers.orig_rax == SYS_epoll_pwait)
    return std::max<long>(static_cast<int>(timeout) - waited / 1ms, 0);
  const std::optional<timespec> whole = family::read_remote<timespec>(thread, timeout);
  if (!whole || whole->tv_sec > INT_MAX) return timeout;
  const Duration left = std::max(whole->tv_sec * 1s + whole->tv_nsec * 1ns - waited, 0ns);
  const timespec rest{left / 1s, left % 1s / 1ns};
  const std::uint64_t place = registers.rsp - stack_in_use - sizeof rest;
  return family::write_remote(thread, place, &rest, sizeof rest) ? place : timeout;
}

std::optional<image::SystemCall> rest_of_write(pid_t thread, const user_regs_struct& call) {
  image::SystemCall local{static_cast<long>(call.orig_rax), {call.rdi, call.rsi, call.rdx}};
  if ((local.number != SYS_write && local.number != SYS_writev) || static_cast<long>(call.rax) <= 0)
    return std::nullopt;
  std::vector<iovec> pieces;
  if (local.number == SYS_writev) {
    for (std::size_t index = 0; index < call.rdx; ++index) {
      const auto piece = family::read_remote<iovec>(thread, call.rsi + index * sizeof(iovec));
      if (!piece) return std::nullopt;
      pieces.push_back(*piece);
    }
    local.arguments[1] = image::as_argument(pieces.data());
  }
  return image::rest_of_transfer(local, call.rax);
}

// Nothing is recorded of a write to these.
bool is_stream(pid_t thread, int descriptor) {
  struct stat status {};
  return ::stat(fmt::format("/proc/{}/fd/{}", thread, descriptor).c_str(), &status) == 0 &&
         (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode) || S_ISCHR(status.st_mode));
}

}  // namespace

void TimedWaits::on_call(pid_t thread, user_regs_struct registers) {
  unsigned long long* timeout = timeout_argument(registers);
  if (timeout == nullptr) return;
  Wait& wait = waits_[thread];
  if (!std::exchange(wait.is_restarted, false) || wait.instruction != registers.rip ||
      wait.timeout != *timeout) {
    wait = {Clock::now(), registers.rip, *timeout, *timeout};
    return;
  }
  *timeout = wait.passed = shorten(thread, registers, wait.timeout, Clock::now() - wait.began);
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
}

Duration TimedWaits::on_signal(pid_t thread, bool is_ignored) {
  const auto found = waits_.find(thread);
  user_regs_struct registers{};
  if (found == waits_.end() || ::ptrace(PTRACE_GETREGS, thread, nullptr, &registers) < 0) return {};
  Wait& wait = found->second;
  unsigned long long* timeout = timeout_argument(registers);
  const auto result = static_cast<long>(registers.rax);
  if (timeout == nullptr || *timeout != wait.passed || registers.rip != wait.instruction ||
      (result != -EINTR && result != restart_unless_handled)) {
    return {};
  }
  // If a handler has been called for one signal, the thread is elsewhere by the next.
  wait.is_restarted = is_ignored;
  *timeout = wait.passed = wait.timeout;
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
  return Clock::now() - wait.began;
}

// The thread has yet to begin the rest.
void CutWrites::on_signal(pid_t thread) {
  if (const auto call = calls_.extract(thread))
    ::ptrace(PTRACE_SETREGS, thread, nullptr, &call.mapped());
}

void CutWrites::on_ignored_signal(pid_t thread) {
  user_regs_struct call{};
  if (::ptrace(PTRACE_GETREGS, thread, nullptr, &call) == 0) go_on(thread, call);
}

void CutWrites::on_rest_returned(pid_t thread, const user_regs_struct& registers) {
  user_regs_struct call = calls_.extract(thread).mapped();
  call.rax += std::max(static_cast<long>(registers.rax), 0L);
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &call);
  if (registers.rax == registers.rdx) go_on(thread, call);  // There may be another piece.
}

void CutWrites::go_on(pid_t thread, const user_regs_struct& call) {
  const std::optional<image::SystemCall> rest = rest_of_write(thread, call);
  if (!rest || !is_stream(thread, static_cast<int>(call.rdi))) return;
  user_regs_struct registers = call;
  registers.orig_rax = -1;
  registers.rax = rest->number;
  registers.rsi = rest->arguments[1];
  registers.rdx = rest->arguments[2];
  registers.rip -= call_instruction_size;
  registers.r9 = 0;  // It must not pass for a call that is unwatched.
  if (::ptrace(PTRACE_SETREGS, thread, nullptr, &registers) == 0) calls_[thread] = call;
}

}  // namespace tocsin::snapshot::files
