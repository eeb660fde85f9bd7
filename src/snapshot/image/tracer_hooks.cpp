#include "snapshot/image/tracer_hooks.hpp"

#include <sys/ptrace.h>
#include <sys/uio.h>
#include <sys/user.h>

#include <array>
#include <bit>
#include <cerrno>
#include <optional>
#include <utility>

#include "snapshot/image/diversion.hpp"
#include "snapshot/image/interrupted_call.hpp"
#include "snapshot/image/park_stack.hpp"
#include "snapshot/image/parking.hpp"
#include "snapshot/image/signals.hpp"

namespace tocsin::image {
namespace {

// The results by which the kernel marks a call for restarting. A process never sees them.
constexpr long restart_if_asked = -512;      // ERESTARTSYS.
constexpr long restart_if_unhandled = -514;  // ERESTARTNOHAND.
constexpr long restart_by_block = -516;      // ERESTART_RESTARTBLOCK.

template <typename T>
bool read_memory(pid_t thread, std::uint64_t address, std::span<T> out) {
  const iovec local{out.data(), out.size_bytes()};
  const iovec remote{reinterpret_cast<void*>(address), out.size_bytes()};
  return ::process_vm_readv(thread, &local, 1, &remote, 1, 0) ==
         static_cast<ssize_t>(out.size_bytes());
}

std::optional<Mailbox> read_mailbox(pid_t thread) {
  Mailbox mailbox;
  const bool is_read = read_memory(thread, Mailbox::address, std::span(&mailbox, 1));
  return is_read && mailbox.magic == Mailbox::valid ? std::optional(mailbox) : std::nullopt;
}

// Empty unless `thread` is of the restored process itself.
std::optional<PidAliases> read_pid_aliases(pid_t thread, const std::optional<Mailbox>& mailbox) {
  if (!mailbox || system_call(SYS_tgkill, mailbox->real_pid, thread, 0) < 0) return std::nullopt;
  PidAliases aliases;
  if (!read_memory(thread, mailbox->pid_aliases, std::span(&aliases, 1))) return std::nullopt;
  return aliases;
}

// After any other stop, a sleep goes on as restart_syscall(2), which hides what it was. So its
// number is kept just beyond the stack's red zone, where nothing else writes while the call lasts.
long original_number(pid_t thread, const user_regs_struct& registers) {
  const std::uint64_t place = registers.rsp - 136;
  const std::uint64_t seal = registers.rip << 16;
  if (registers.orig_rax != SYS_restart_syscall) {
    ::ptrace(PTRACE_POKEDATA, thread, place, seal | registers.orig_rax);
    return static_cast<long>(registers.orig_rax);
  }
  const std::uint64_t number = ::ptrace(PTRACE_PEEKDATA, thread, place, nullptr) ^ seal;
  return number < 1 << 16 ? static_cast<long>(number) : SYS_restart_syscall;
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

}  // namespace

void on_signal_stop(pid_t thread, int signal, Duration waited, std::uint64_t copy_size) {
  const Interruption interruption = interruption_of(thread);
  siginfo_t info{};
  if (signal == 0 || ::ptrace(PTRACE_GETSIGINFO, thread, nullptr, &info) < 0) return;
  if (is_park_request(info)) {
    info.si_errno = std::bit_cast<int>(interruption);
    info.si_pid = static_cast<pid_t>(std::min<long>(waited / 1ms, INT32_MAX));
    if (interruption.number == SYS_copy_file_range) info.si_pid = static_cast<pid_t>(copy_size);
    switch_stack(thread, as_argument(info.si_value.sival_ptr));
  } else if (signal == SIGCHLD) {
    const std::optional<PidAliases> aliases = pid_aliases_of(thread);
    if (!aliases) return;
    info.si_pid = aliases->known_id(info.si_pid);
  } else if (info.si_code == SI_TKILL || info.si_code == SI_USER) {
    // The C library ignores a cancellation whose sender is not getpid().
    const auto mailbox = read_mailbox(thread);
    if (!mailbox || info.si_pid != mailbox->real_pid) return;
    info.si_pid = mailbox->first_pid;
  } else {
    return;
  }
  ::ptrace(PTRACE_SETSIGINFO, thread, nullptr, &info);
}

std::optional<PidAliases> pid_aliases_of(pid_t thread) {
  return read_pid_aliases(thread, read_mailbox(thread));
}

std::vector<ThreadAlias> thread_aliases_of(pid_t thread) {
  const std::optional<Mailbox> mailbox = read_mailbox(thread);
  std::span<ThreadAlias> there;
  if (!mailbox || !read_memory(thread, mailbox->thread_aliases, std::span(&there, 1))) return {};
  std::vector<ThreadAlias> aliases(std::min(there.size(), thread_count_max));
  if (!read_memory(thread, as_argument(there.data()), std::span(aliases))) return {};
  return aliases;
}

bool translates_its_calls(pid_t thread) { return read_mailbox(thread).has_value(); }

bool on_fork_stop(pid_t thread, pid_t child) {
  const std::optional<Mailbox> mailbox = read_mailbox(thread);
  std::optional<PidAliases> aliases = read_pid_aliases(thread, mailbox);
  const bool is_process = aliases && system_call(SYS_tgkill, child, child, 0) == 0;
  const std::optional<std::size_t> place =
      is_process ? aliases->rename_if_taken(child) : std::nullopt;
  if (!place) return false;
  constexpr std::size_t size = sizeof(PidAliases::Alias);
  const iovec local{&aliases->table[*place], size};
  const iovec remote{reinterpret_cast<void*>(mailbox->pid_aliases + *place * size), size};
  return ::process_vm_writev(thread, &local, 1, &remote, 1, 0) == size;
}

void on_child_returned(pid_t thread) {
  const std::optional<PidAliases> aliases = pid_aliases_of(thread);
  user_regs_struct registers{};
  if (!aliases || ::ptrace(PTRACE_GETREGS, thread, nullptr, &registers) < 0) return;
  if (registers.orig_rax == SYS_rt_sigtimedwait) {
    if (registers.rax != SIGCHLD || registers.rsi == 0) return;
    // The sender's uid is the other half of the word.
    const std::uint64_t place = registers.rsi + offsetof(siginfo_t, si_pid);
    auto ids =
        std::bit_cast<std::array<pid_t, 2>>(::ptrace(PTRACE_PEEKDATA, thread, place, nullptr));
    ids[0] = aliases->known_id(ids[0]);
    ::ptrace(PTRACE_POKEDATA, thread, place, std::bit_cast<long>(ids));
    return;
  }
  registers.rax = aliases->known_id(static_cast<pid_t>(registers.rax));
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
}

void on_timer_created(pid_t thread, user_regs_struct registers) {
  const auto clock = static_cast<clockid_t>(registers.rdi);
  if (clock != CLOCK_THREAD_CPUTIME_ID && clock != own_thread_clock) return;
  registers.rdi = as_argument(with_owner(own_thread_clock, thread));
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
}

bool on_seccomp_stop(pid_t thread, std::uint64_t data) {
  if ((data & divert_flag) == 0) return false;
  // A program that the restored process has run inherits the filter, but has no mailbox.
  const auto mailbox = read_mailbox(thread);
  user_regs_struct registers{};
  if (!mailbox || ::ptrace(PTRACE_GETREGS, thread, nullptr, &registers) < 0) return false;
  registers.rax = std::exchange(registers.orig_rax, -1);  // The kernel skips call number -1.
  registers.rcx = std::exchange(registers.rip, mailbox->translator);
  return ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers) == 0;
}

}  // namespace tocsin::image
