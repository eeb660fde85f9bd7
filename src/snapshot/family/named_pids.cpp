#include "snapshot/family/named_pids.hpp"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>

#include <algorithm>
#include <charconv>
#include <climits>
#include <string>

#include "snapshot/family/tracing/remote.hpp"
#include "snapshot/image/call_filter.hpp"
#include "snapshot/image/old_pids.hpp"

namespace tocsin::snapshot::family {
namespace {

using image::pidfd_open_number;

constexpr long faccessat2_number = 439;  // Older headers lack it.

constexpr std::uint64_t stack_in_use = 256;  // The red zone, and the note of tracer_hooks.cpp.

// Those that have a path as their first argument, and as their second.
constexpr auto looks = std::to_array<long>({SYS_stat, SYS_lstat, SYS_access, SYS_readlink});
constexpr auto looks_at = std::to_array<long>(
    {SYS_newfstatat, SYS_statx, SYS_faccessat, faccessat2_number, SYS_readlinkat});

// Empty unless it is in /proc.
std::string read_proc_path(pid_t thread, std::uint64_t address) {
  std::string path;
  // The page after the string's last may not be mapped.
  while (const auto piece = read_remote<std::array<char, 8>>(thread, address & ~std::uint64_t{7})) {
    path.append(piece->begin() + address % 8, piece->end());
    address = (address | 7) + 1;
    const std::size_t end = path.find('\0');
    const std::string_view start = std::string_view(path).substr(0, std::min<std::size_t>(end, 6));
    if (!std::string_view("/proc/").starts_with(start) || path.size() > PATH_MAX) break;
    if (end != std::string::npos) return end > 6 ? path.substr(0, end) : "";
  }
  return "";
}

bool translate_path(pid_t thread, unsigned long long& argument, std::uint64_t stack,
                    const std::function<pid_t(pid_t)>& real_pid_of) {
  const std::string path = read_proc_path(thread, argument);
  if (path.empty()) return false;
  pid_t known = 0;
  const char* rest = std::from_chars(path.c_str() + 6, path.c_str() + path.size(), known).ptr;
  const pid_t real = known > 0 ? real_pid_of(known) : known;
  if (real == known) return false;
  const std::string real_path = fmt::format("/proc/{}{}", real, rest);
  const std::uint64_t address = stack - stack_in_use - real_path.size() - 1;
  if (!write_remote(thread, address, real_path.c_str(), real_path.size() + 1)) return false;
  argument = address;
  return true;
}

}  // namespace

void trap_named_pids() {
  std::array<image::CallPattern, looks.size() + looks_at.size() + 2> patterns;
  auto next = patterns.begin();
  *next++ = {SYS_rt_sigtimedwait};
  *next++ = {pidfd_open_number};
  for (const long number : looks) *next++ = {number};
  for (const long number : looks_at) *next++ = {number};
  image::install_call_filter(patterns, 0);
}

void translate_named_pid(pid_t thread, user_regs_struct& registers,
                         const std::function<pid_t(pid_t)>& real_pid_of) {
  const auto number = static_cast<long>(registers.orig_rax);
  bool has_changed = false;
  if (number == SYS_kill || number == pidfd_open_number) {
    const auto known = static_cast<pid_t>(registers.rdi);
    if ((known >= -1 && known <= 0) || known == INT_MIN) return;
    const pid_t real = known > 0 ? real_pid_of(known) : -real_pid_of(-known);
    has_changed = real != known;
    if (has_changed) registers.rdi = real;
  } else if (number == SYS_open || std::ranges::count(looks, number) > 0) {
    has_changed = translate_path(thread, registers.rdi, registers.rsp, real_pid_of);
  } else if (number == SYS_openat || std::ranges::count(looks_at, number) > 0) {
    has_changed = translate_path(thread, registers.rsi, registers.rsp, real_pid_of);
  }
  if (has_changed) ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
}

}  // namespace tocsin::snapshot::family
