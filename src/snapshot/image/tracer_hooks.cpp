#include "snapshot/image/tracer_hooks.hpp"

#include <sys/ptrace.h>
#include <sys/user.h>

#include <bit>
#include <cerrno>
#include <optional>
#include <utility>

#include "snapshot/image/diversion.hpp"
#include "snapshot/image/interrupted_call.hpp"
#include "snapshot/image/park_stack.hpp"
#include "snapshot/image/parking.hpp"
#include "snapshot/image/remote.hpp"
#include "snapshot/image/signals.hpp"

namespace tocsin::image {
namespace {

// The results by which the kernel marks a call for restarting. A process never sees them.
constexpr long restart_if_asked = -512;      // ERESTARTSYS.
constexpr long restart_if_unhandled = -514;  // ERESTARTNOHAND.
constexpr long restart_by_block = -516;      // ERESTART_RESTARTBLOCK.

// The number that the code before the `syscall` instruction has set, as the C library does it.
long number_in_code(pid_t thread, std::uint64_t return_address) {
  using Code = std::array<std::uint8_t, 7>;  // mov eax, NUMBER; syscall
  const auto code = read_remote<Code>(thread, return_address - sizeof(Code));
  for (const std::uint8_t number : {SYS_poll, SYS_nanosleep, SYS_futex, SYS_clock_nanosleep}) {
    if (code == Code{0xb8, number, 0, 0, 0, 0x0f, 0x05}) return number;
  }
  return SYS_restart_syscall;
}

// After any other stop, a sleep goes on as restart_syscall(2), which hides what it was. So its
// number is kept just beyond the stack's red zone, where nothing else writes while the call lasts.
// A freezer, or a signal that another thread takes, restarts it with no stop, and so with no note.
long original_number(pid_t thread, const user_regs_struct& registers) {
  const std::uint64_t place = registers.rsp - 136;
  const std::uint64_t seal = registers.rip << 16;
  if (registers.orig_rax != SYS_restart_syscall) {
    ::ptrace(PTRACE_POKEDATA, thread, place, seal | registers.orig_rax);
    return static_cast<long>(registers.orig_rax);
  }
  const std::uint64_t number = ::ptrace(PTRACE_PEEKDATA, thread, place, nullptr) ^ seal;
  return number < 1 << 16 ? static_cast<long>(number) : number_in_code(thread, registers.rip);
}

Interruption interruption_of(pid_t thread) {
  using Kind = Interruption::Kind;
  user_regs_struct registers{};
  if (::ptrace(PTRACE_GETREGS, thread, nullptr, &registers) < 0) return {};
  const auto number = static_cast<std::int16_t>(registers.orig_rax);
  const auto result = static_cast<long>(registers.rax);
  if (number < 0) return {};
  if (result == restart_by_block) {
    return {Kind::resumable, static_cast<std::int16_t>(original_number(thread, registers))};
  }
  if (result == restart_if_asked) return {Kind::restarted, number};
  if (result == restart_if_unhandled || result == -EINTR) return {Kind::failed, number};
  return {Kind::returned, number};
}

void switch_stack(pid_t thread, std::uint64_t stack) {
  user_regs_struct registers{};
  if (stack == 0 || ::ptrace(PTRACE_GETREGS, thread, nullptr, &registers) < 0) return;
  const std::uint64_t note = stack + offsetof(ParkStack::Notes, stack_pointer);
  if (::ptrace(PTRACE_POKEDATA, thread, note, std::exchange(registers.rsp, stack)) == 0) {
    ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
  }
}

// The translator would only make such a call again, which costs a second stop.
bool opens_outside_proc(pid_t thread, const user_regs_struct& call) {
  if (call.orig_rax != SYS_open && call.orig_rax != SYS_openat) return false;
  using Start = std::array<char, 6>;
  const auto start = read_remote<Start>(thread, call.orig_rax == SYS_open ? call.rdi : call.rsi);
  return start && start != Start{'/', 'p', 'r', 'o', 'c', '/'};
}

}  // namespace

void on_signal_stop(pid_t thread, int signal, Duration waited, std::uint64_t copy_size) {
  const Interruption interruption = interruption_of(thread);
  siginfo_t info{};
  if (signal == 0 || ::ptrace(PTRACE_GETSIGINFO, thread, nullptr, &info) < 0) return;
  if (!is_park_request(info)) return;
  info.si_errno = std::bit_cast<int>(interruption);
  info.si_pid = static_cast<pid_t>(std::min<long>(waited / 1ms, INT32_MAX));
  if (interruption.number == SYS_copy_file_range) info.si_pid = static_cast<pid_t>(copy_size);
  switch_stack(thread, as_argument(info.si_value.sival_ptr));
  ::ptrace(PTRACE_SETSIGINFO, thread, nullptr, &info);
}

void show_known_sender(pid_t thread, const std::function<pid_t(pid_t)>& known_pid) {
  siginfo_t info{};
  if (::ptrace(PTRACE_GETSIGINFO, thread, nullptr, &info) < 0 || is_park_request(info) ||
      !has_real_sender(info.si_signo, info.si_code))
    return;
  info.si_pid = known_pid(info.si_pid);
  ::ptrace(PTRACE_SETSIGINFO, thread, nullptr, &info);
}

std::optional<Mailbox> read_mailbox(pid_t thread) {
  const auto mailbox = read_remote<Mailbox>(thread, Mailbox::address);
  return mailbox && mailbox->magic == Mailbox::valid ? mailbox : std::nullopt;
}

bool translates_its_calls(pid_t thread) { return read_mailbox(thread).has_value(); }

std::vector<ThreadAlias> thread_aliases_of(pid_t thread) {
  const std::optional<Mailbox> mailbox = read_mailbox(thread);
  const auto there =
      mailbox ? read_remote<std::span<ThreadAlias>>(thread, mailbox->thread_aliases) : std::nullopt;
  if (!there) return {};
  std::vector<ThreadAlias> aliases(std::min(there->size(), thread_count_max));
  if (!read_remote(thread, as_argument(there->data()), aliases.data(),
                   std::span(aliases).size_bytes()))
    return {};
  return aliases;
}

void on_timer_created(pid_t thread, user_regs_struct registers) {
  const auto clock = static_cast<clockid_t>(registers.rdi);
  if (clock != CLOCK_THREAD_CPUTIME_ID && clock != own_thread_clock) return;
  registers.rdi = as_argument(with_owner(own_thread_clock, thread));
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
}

bool on_seccomp_stop(pid_t thread, std::uint64_t data) {
  if ((data & divert_flag) == 0) return false;
  user_regs_struct registers{};
  if (::ptrace(PTRACE_GETREGS, thread, nullptr, &registers) < 0 ||
      opens_outside_proc(thread, registers))
    return false;
  // A program that the restored process has run inherits the filter, but has no mailbox.
  const auto mailbox = read_mailbox(thread);
  if (!mailbox) return false;
  registers.rax = std::exchange(registers.orig_rax, -1);  // The kernel skips call number -1.
  registers.rcx = std::exchange(registers.rip, mailbox->translator);
  return ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers) == 0;
}

}  // namespace tocsin::image
