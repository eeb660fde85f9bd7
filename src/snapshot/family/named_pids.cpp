#include "snapshot/family/named_pids.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <charconv>
#include <climits>

#include "snapshot/family/id_calls.hpp"
#include "snapshot/family/proc_text.hpp"
#include "snapshot/family/remote.hpp"
#include "snapshot/family/stopped_call.hpp"
#include "snapshot/image/call_filter.hpp"
#include "snapshot/image/id_query.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/tracer_hooks.hpp"

namespace tocsin::snapshot::family {
namespace {

using image::take_prefix;

constexpr long faccessat2_number = 439;  // Older headers lack it.

// Those that have a path as their first argument, and as their second.
constexpr auto looks =
    std::to_array<long>({SYS_stat, SYS_lstat, SYS_access, SYS_readlink, SYS_chdir, SYS_execve});
constexpr auto looks_at = std::to_array<long>(
    {SYS_newfstatat, SYS_statx, SYS_faccessat, faccessat2_number, SYS_readlinkat});

bool has(const auto& numbers, long number) { return std::ranges::count(numbers, number) > 0; }

// Empty unless it is in /proc. A path that starts from a descriptor counts only if it shows pids.
std::string read_proc_path(pid_t thread, int folder, std::uint64_t address) {
  constexpr std::string_view prefix = "/proc/";
  constexpr std::size_t piece_size = 256;
  std::string path;
  // The pieces are aligned, since the page after the string's last may not be mapped.
  while (const auto piece =
             read_remote<std::array<char, piece_size>>(thread, address - address % piece_size)) {
    path.append(piece->begin() + address % piece_size, piece->end());
    address += piece_size - address % piece_size;
    if (const std::size_t end = path.find('\0'); end != std::string::npos) {
      path.resize(end);
      if (folder >= 0 && shows_pids(path)) {
        const std::string start = path_of(thread, folder);  // It has real ids.
        return start.starts_with(prefix) ? "/proc/./" + start.substr(prefix.size()) + '/' + path
                                         : "";
      }
      return path.starts_with(prefix) ? path : "";
    }
    if (path.size() > PATH_MAX || (path.size() > piece_size && !path.starts_with(prefix))) break;
  }
  return "";
}

// Zero if the text starts with none.
pid_t take_id(std::string_view& text) {
  pid_t id = 0;
  const char* rest = std::from_chars(text.begin(), text.end(), id).ptr;
  if (id <= 0) return 0;
  text.remove_prefix(rest - text.begin());
  return id;
}

void answer_readlink(pid_t thread, user_regs_struct& call, std::string_view target) {
  const bool is_at = call.orig_rax == SYS_readlinkat;
  target = target.substr(0, static_cast<unsigned>(is_at ? call.r10 : call.rdx));
  const bool is_written =
      write_remote(thread, is_at ? call.rdx : call.rsi, target.data(), target.size());
  call.orig_rax = -1;  // The kernel skips the call, and leaves its result as it finds it.
  call.rax = is_written ? std::ssize(target) : -EFAULT;
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &call);
}

std::vector<image::CallPattern> calls_that_name_pids() {
  std::vector<image::CallPattern> patterns = undiverted_id_calls();
  for (const long number : looks) patterns.push_back({.number = number, .passes_if_marked = true});
  for (const long number : looks_at) {
    patterns.push_back({number});
    // The C library makes its `fstat` from these two, with AT_EMPTY_PATH.
    if (number == SYS_newfstatat || number == SYS_statx)
      patterns.back().conditions[0] = {number == SYS_statx ? 2U : 3U, AT_EMPTY_PATH, 0};
  }
  return patterns;
}

}  // namespace

void trap_named_pids() { image::install_call_filter(calls_that_name_pids(), 0); }

std::vector<sock_filter> filter_for_known_ids() {
  std::vector<image::CallPattern> patterns = calls_that_name_pids();
  std::ranges::copy(diverted_id_calls(), std::back_inserter(patterns));
  return image::call_filter_for_other(patterns);
}

std::string path_of(pid_t thread, int descriptor) {
  std::array<char, PATH_MAX> buffer;
  const image::ShortText link("/proc/{}/fd/{}", thread, descriptor);
  return std::string(image::read_link(link.c_str(), buffer));
}

std::optional<std::string> IdView::shown_name(std::string_view name) const {
  const pid_t real = take_id(name);
  if (real == 0) return std::string(name);
  // The second is for a process of another logical node, whose known pid is taken here. The third
  // is for a new thread or a stranger, whose real id is taken.
  for (const pid_t id : {known_pid(real), real, real + image::id_limit}) {
    if (real_id(id) == real) return std::to_string(id);
  }
  return std::nullopt;
}

void NamedPids::translate(pid_t thread, user_regs_struct& registers,
                          const std::function<std::optional<IdView>()>& get_view) {
  const auto number = static_cast<long>(registers.orig_rax);
  const bool is_at = number == SYS_openat || has(looks_at, number);
  if ((!is_at && number != SYS_open && !has(looks, number)) || is_marked(registers)) return;
  unsigned long long& address = is_at ? registers.rsi : registers.rdi;
  const std::string path =
      read_proc_path(thread, is_at ? static_cast<int>(registers.rdi) : AT_FDCWD, address);
  const bool names_own_thread = path.starts_with("/proc/self/task/");
  const bool reads_link = number == SYS_readlink || number == SYS_readlinkat;
  const bool asks_for_pid = reads_link && path == "/proc/self";
  if (path.empty() || (path.starts_with("/proc/self") && !names_own_thread && !asks_for_pid &&
                       path != "/proc/self/stat" && path != "/proc/self/exe"))
    return;
  const std::optional<IdView> view = get_view();
  if (!view) return;
  if (asks_for_pid || (reads_link && path == "/proc/thread-self")) {
    const std::string task = asks_for_pid ? "" : fmt::format("/task/{}", view->known_pid(thread));
    return answer_readlink(thread, registers,
                           std::to_string(view->known_pid(view->process)) + task);
  }
  // A restored process translates the ids of its own threads as it opens their files.
  if (names_own_thread && (number == SYS_open || number == SYS_openat) &&
      image::read_mailbox(thread).value_or(image::Mailbox{}).real_pid == view->process)
    return;
  const std::string real = real_path(thread, path, use_of(registers), *view);
  if (reads_link && !real.starts_with("/proc/")) return answer_readlink(thread, registers, real);
  if (real != path && point_to_copy(thread, registers, address, real.c_str(), real.size() + 1))
    ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
}

// The path to a copy is a link, so it is of no use to a call that does not follow one.
NamedPids::Use NamedPids::use_of(const user_regs_struct& registers) {
  const auto number = static_cast<long>(registers.orig_rax);
  if (number == SYS_open || number == SYS_openat) {
    const auto flags = number == SYS_openat ? registers.rdx : registers.rsi;
    return (flags & (O_ACCMODE | O_NOFOLLOW | O_PATH)) == O_RDONLY ? Use::reading : Use::other;
  }
  if (number == SYS_newfstatat || number == SYS_statx) {
    const auto flags = number == SYS_statx ? registers.rdx : registers.r10;
    return (flags & AT_SYMLINK_NOFOLLOW) == 0 ? Use::status : Use::other;
  }
  return number == SYS_stat ? Use::status : Use::other;
}

// Ids after "/proc/./" are real, so a call that is made again is not translated twice.
std::string NamedPids::real_path(pid_t thread, std::string_view path, Use use, const IdView& view) {
  if (use != Use::other && path == "/proc/sys/kernel/hostname") {
    const std::string name = view.old_host_name();
    return path_to_copy(thread, std::string(path), use, name.empty() ? "" : name + '\n');
  }
  if (use != Use::other && path == "/proc/uptime")
    return path_to_copy(thread, std::string(path), use, read_uptime(view));
  std::string_view rest = path;
  take_prefix(rest, "/proc/");
  const bool has_real_ids = take_prefix(rest, "./");
  const auto take_real_id = [&](const auto& real_id) {
    const pid_t id = take_id(rest);
    return id == 0 || has_real_ids ? id : real_id(id);
  };
  const pid_t process = take_prefix(rest, "self") ? view.process : take_real_id(view.real_id);
  if (process == 0) return std::string(path);
  if (rest == "/exe" && !view.old_executable(process).empty()) return view.old_executable(process);
  if (path == "/proc/self/exe")
    return std::string(path);  // execve shows its path to the new program.
  std::string real = fmt::format("/proc/./{}", process);
  if (take_prefix(rest, "/task/")) {
    const pid_t task = take_real_id(process == view.process ? view.real_thread_id : view.real_id);
    real += task != 0 ? fmt::format("/task/{}", task) : "/task/";
  }
  real += rest;
  if (use == Use::other || !take_prefix(rest, "/") || !shows_pids(rest) || !view.is_of_job(process))
    return real;
  return path_to_copy(thread, real, use, read_with_known_pids(real, view));
}

std::string NamedPids::path_to_copy(pid_t thread, const std::string& original, Use use,
                                    const std::string& text) {
  struct stat status {};
  if (text.empty() || ::stat(original.c_str(), &status) != 0) return original;
  Copy& copy = copies_[thread];
  // `cp` fails unless it opens the very file that `stat` has shown it.
  if (copy.unopened != original) copy.file = Descriptor(::memfd_create("proc", MFD_CLOEXEC));
  copy.unopened.clear();
  const int file = copy.file.get();
  if (::pwrite(file, text.data(), text.size(), 0) != std::ssize(text) ||
      ::ftruncate(file, std::ssize(text)) != 0)
    return original;
  ::fchmod(file, status.st_mode & ACCESSPERMS);
  if (use == Use::status) copy.unopened = original;
  return fmt::format("/proc/./{}/fd/{}", ::getpid(), file);
}

}  // namespace tocsin::snapshot::family
