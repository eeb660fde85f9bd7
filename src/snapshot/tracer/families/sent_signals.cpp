#include "snapshot/tracer/families/sent_signals.hpp"

#include <sys/resource.h>
#include <sys/syscall.h>

#include <csignal>
#include <ctime>
#include <utility>

#include "snapshot/family/named_pids.hpp"
#include "snapshot/family/remote.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::snapshot::family {
namespace {

std::optional<std::uint64_t> status_of(pid_t thread, std::string_view key) {
  return image::read_field(image::ShortText("/proc/{}/status", thread).c_str(), key);
}

// A process's folder in /proc serves as a pidfd too.
std::optional<std::uint64_t> process_behind(pid_t thread, int descriptor) {
  const image::ShortText info("/proc/{}/fdinfo/{}", thread, descriptor);
  if (const auto pid = image::read_field(info.c_str(), "Pid:")) return pid;
  const std::string path = path_of(thread, descriptor);
  std::string_view rest = path;
  return image::take_prefix(rest, "/proc/") ? image::take_number(rest) : 0;
}

std::optional<SentSignal> sent_to(std::optional<std::uint64_t> process, std::uint64_t signal,
                                  bool is_like_kill = false) {
  const auto target = static_cast<pid_t>(process.value_or(0));
  if (target <= 0) return std::nullopt;
  return SentSignal{target, static_cast<int>(signal), is_like_kill};
}

// A checkpoint takes out the signals that wait, and puts each back as its sender had sent it.
bool is_put_back(pid_t thread, std::uint64_t info_address) {
  const auto info = read_remote<siginfo_t>(thread, info_address);
  return info && info->si_code == SI_USER;
}

}  // namespace

std::optional<SentSignal> signal_sent_by(pid_t thread, const user_regs_struct& registers) {
  switch (static_cast<long>(registers.orig_rax)) {
    case SYS_kill:
      return SentSignal{static_cast<pid_t>(registers.rdi), static_cast<int>(registers.rsi), true};
    case SYS_rt_sigqueueinfo:
      if (is_put_back(thread, registers.rdx)) return std::nullopt;
      return sent_to(registers.rdi, registers.rsi);
    case SYS_rt_tgsigqueueinfo:
      if (is_put_back(thread, registers.r10)) return std::nullopt;
      return sent_to(registers.rdi, registers.rdx);
    case SYS_tkill:
      return sent_to(status_of(static_cast<pid_t>(registers.rdi), "Tgid:"), registers.rsi);
    case SYS_tgkill:
      return sent_to(registers.rdi, registers.rdx);
    case pidfd_send_signal_number:
      return sent_to(process_behind(thread, static_cast<int>(registers.rdi)), registers.rsi, true);
    default:
      return std::nullopt;
  }
}

bool is_out_of_time(pid_t process) {
  // The limit goes by the kernel's CPUCLOCK_PROF, which may be ahead of the exact clock.
  const auto clock = static_cast<clockid_t>(~static_cast<unsigned>(process) << 3);
  rlimit limit{};
  timespec used{};
  return ::prlimit(process, RLIMIT_CPU, nullptr, &limit) == 0 &&
         ::clock_gettime(clock, &used) == 0 && std::cmp_greater_equal(used.tv_sec, limit.rlim_max);
}

bool has_exited(pid_t thread) { return !status_of(thread, "VmSize:"); }

}  // namespace tocsin::snapshot::family
