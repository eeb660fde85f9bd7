#include "agent/children/process_table.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>

#include "base/close_descriptors.hpp"
#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/loan_format.hpp"
#include "base/processor_time.hpp"
#include "snapshot/tracer/watcher.hpp"

namespace tocsin::agent {
namespace {

// /proc/PID/stat, less the command's name and the `skipped` fields after that.
std::istringstream stat_fields(pid_t pid, int skipped) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line, '\0');
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  while (skipped-- > 0) fields >> line;
  return fields;
}

constexpr Duration stuck_limit = 3s;
// Leaves out the children of other threads, such as the tracer, which outlasts every attempt.
constexpr int own_children = __WNOTHREAD;

struct ProcStatus {
  char state = '?';
  pid_t process = 0;  // Of a thread.
  pid_t parent = 0;
  pid_t tracer = 0;
  pid_t inner_id = 0;  // In its own pid namespace.
  bool has_memory = false;
  bool is_dumping_core = false;
  std::uint64_t pending_signals = 0;  // Those sent to the whole process.
  std::uint64_t ignored_signals = 0;
  std::uint64_t caught_signals = 0;
  std::uint64_t blocked_signals = 0;
  std::uint64_t context_switches = 0;
  std::uint64_t private_kib = 0;
};

ProcStatus read_status(pid_t pid) {
  ProcStatus status;
  std::ifstream file(fmt::format("/proc/{}/status", pid));
  for (std::string name, value; std::getline(file, name, '\t') && std::getline(file, value);) {
    if (name == "State:") status.state = value[0];
    if (name == "Tgid:") status.process = std::atoi(value.c_str());
    if (name == "PPid:") status.parent = std::atoi(value.c_str());
    if (name == "TracerPid:") status.tracer = std::atoi(value.c_str());
    if (name == "NSpid:") status.inner_id = std::atoi(&value[value.rfind('\t') + 1]);
    if (name == "VmSize:") status.has_memory = true;
    if (name == "ShdPnd:") status.pending_signals = std::strtoull(value.c_str(), nullptr, 16);
    if (name == "SigIgn:") status.ignored_signals = std::strtoull(value.c_str(), nullptr, 16);
    if (name == "SigCgt:") status.caught_signals = std::strtoull(value.c_str(), nullptr, 16);
    if (name == "SigBlk:") status.blocked_signals = std::strtoull(value.c_str(), nullptr, 16);
    if (name == "CoreDumping:") status.is_dumping_core = value == "1";
    if (name == "RssAnon:" || name == "VmSwap:") status.private_kib += std::atoll(value.c_str());
    if (name.ends_with("ctxt_switches:")) status.context_switches += std::atoll(value.c_str());
  }
  return status;
}

bool is_busy(pid_t thread) {
  const ProcStatus status = read_status(thread);
  return (status.state == 'R' || status.state == 'D') && status.has_memory;
}

bool could_wait_for(idtype_t kind, pid_t pid) {
  siginfo_t unused{};
  return ::waitid(kind, pid, &unused, WEXITED | WNOHANG | WNOWAIT | own_children) == 0;
}

// The entries of a folder in /proc that are named by a process or thread id.
std::vector<pid_t> list_ids(const std::string& folder) {
  std::vector<pid_t> ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    if (const pid_t id = std::atoi(entry->path().filename().c_str()); id > 0) ids.push_back(id);
  }
  return ids;
}

std::vector<pid_t> list_children() {
  std::vector<pid_t> pids = list_ids("/proc");
  std::erase_if(pids, [](pid_t pid) { return !could_wait_for(P_PID, pid); });
  return pids;
}

// For a process that has been killed: whether its end waits for more than a core. One that is
// traced stays a zombie that we cannot reap for as long as its tracer is stuck.
bool is_held_up(pid_t pid) {
  return is_uninterruptible(pid) || std::ranges::none_of(threads_of(pid), [](pid_t thread) {
           return read_status(thread).state == 'R';
         });
}

}  // namespace

void adopt_orphans() { checked(::prctl(PR_SET_CHILD_SUBREAPER, 1), "adopt orphaned processes"); }

std::optional<ChildChange> next_child_change() {
  int status = 0;
  const pid_t pid = ::waitpid(-1, &status, WNOHANG | WUNTRACED | own_children);
  if (pid <= 0) return std::nullopt;
  if (WIFSTOPPED(status)) return ChildChange{pid, std::nullopt};
  if (WIFSIGNALED(status)) return ChildChange{pid, ExitStatus{.signal = WTERMSIG(status)}};
  return ChildChange{pid, ExitStatus{.code = WEXITSTATUS(status)}};
}

bool trace_thread(pid_t thread) { return ::ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) == 0; }

void pass_on_stop(pid_t thread) {
  siginfo_t cause{};
  if (::ptrace(PTRACE_GETSIGINFO, thread, nullptr, &cause) < 0) return;
  if (cause.si_code >> 8 != PTRACE_EVENT_STOP) {
    ::ptrace(PTRACE_CONT, thread, nullptr, long{cause.si_signo});
  } else {
    ::ptrace(cause.si_signo == SIGTRAP ? PTRACE_CONT : PTRACE_LISTEN, thread, nullptr, nullptr);
  }
}

bool has_children() { return could_wait_for(P_ALL, 0); }

bool is_keeper(pid_t pid) { return command_of(pid) == keeper_name; }

bool has_children_besides_keepers() {
  if (!has_children()) return false;
  const std::vector<pid_t> children = children_of_thread(::getpid());
  return children.empty() || !std::ranges::all_of(children, is_keeper);
}

std::size_t kill_children(const std::function<bool(pid_t)>& spared) {
  std::size_t count = 0;
  for (const pid_t pid : list_children()) {
    if (spared && spared(pid)) continue;
    ::kill(pid, SIGKILL);  // A child's pid cannot be reused before we reap it.
    ++count;
  }
  return count;
}

std::vector<pid_t> end_children() {
  sigset_t child_ended;
  ::sigemptyset(&child_ended);
  ::sigaddset(&child_ended, SIGCHLD);
  const timespec interval{.tv_nsec = 100'000'000};

  Instant deadline = Clock::now() + stuck_limit;
  std::vector<pid_t> stuck;
  while (has_children()) {
    kill_children();
    if (::waitpid(-1, nullptr, WNOHANG) > 0) {
      deadline = Clock::now() + stuck_limit;
    } else if (::sigtimedwait(&child_ended, nullptr, &interval) < 0 && Clock::now() >= deadline) {
      std::vector<pid_t> left = list_children();
      if (!std::ranges::all_of(left, is_held_up)) left.clear();
      // It takes two looks, since one of them may be newly adopted, or have ended only just now.
      if (!left.empty() && left == stuck) {
        std::erase_if(left, std::not_fn(is_uninterruptible));
        return left;
      }
      stuck = std::move(left);
    }
  }
  return {};
}

bool is_uninterruptible(pid_t pid) {
  return std::ranges::any_of(threads_of(pid),
                             [](pid_t thread) { return read_status(thread).state == 'D'; });
}

bool ignores(pid_t pid, int signal) {
  const ProcStatus status = read_status(pid);
  const bool by_default =
      signal == SIGCHLD || signal == SIGWINCH || signal == SIGURG || signal == SIGCONT;
  return ((by_default ? ~status.caught_signals : status.ignored_signals) >> (signal - 1) & 1) != 0;
}

bool handles(pid_t pid, int signal) {
  const ProcStatus status = read_status(pid);
  // A process that blocks SIGSEGV too is taken to have blocked them all for a moment.
  const bool blocks_all = (status.blocked_signals >> (SIGSEGV - 1) & 1) != 0;
  return ((status.caught_signals | (blocks_all ? 0 : status.blocked_signals)) >> (signal - 1) &
          1) != 0;
}

bool has_other_threads() { return list_ids("/proc/self/task").size() > 1; }

void close_all_and_exit(int status) {
  std::fflush(nullptr);
  close_descriptors(0);
  ::_exit(status);
}

std::vector<ino_t> pipes_read_by(pid_t pid) {
  std::vector<pid_t> numbers = list_ids(fmt::format("/proc/{}/fd", pid));
  numbers.push_back(STDIN_FILENO);
  std::vector<ino_t> pipes;
  for (const int number : numbers) {
    const std::string path = fmt::format("/proc/{}/fd/{}", pid, number);
    struct stat link {};
    struct statx file {};
    std::error_code ignored;
    // The link's own mode tells how it was opened. Another file may be on a server that is silent.
    if (::lstat(path.c_str(), &link) == 0 && (link.st_mode & S_IWUSR) == 0 &&
        ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &file) == 0 &&
        S_ISFIFO(file.stx_mode) &&
        (number == STDIN_FILENO || std::filesystem::read_symlink(path, ignored).is_absolute())) {
      pipes.push_back(file.stx_ino);
    }
  }
  return pipes;
}

std::vector<ino_t> ended_inputs_below(pid_t pid) {
  std::vector<ino_t> pipes;
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", pid));
  for (pid_t child = 0; children >> child;) {
    std::ranges::copy(ended_inputs_below(child), std::back_inserter(pipes));
    const std::string path = fmt::format("/proc/{}/fd/0", child);
    std::error_code ignored;
    if (!std::filesystem::read_symlink(path, ignored).native().starts_with("pipe:")) continue;
    const Descriptor input(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    pollfd entry{.fd = input.get()};
    struct stat status {};
    if (::poll(&entry, 1, 0) > 0 && ::fstat(input.get(), &status) == 0)
      pipes.push_back(status.st_ino);
  }
  return pipes;
}

std::map<pid_t, Offspring> offspring_of_children() {
  std::multimap<pid_t, pid_t> children;
  for (const pid_t pid : list_ids("/proc")) children.emplace(parent_of(pid), pid);
  std::map<pid_t, Offspring> all;
  for (const pid_t child : list_children()) {
    Offspring& offspring = all[child] = {.pids = {child}};
    for (std::size_t next = 0; next < offspring.pids.size(); ++next) {
      const pid_t pid = offspring.pids[next];
      offspring.is_busy |= std::ranges::any_of(threads_of(pid), is_busy);
      while (const auto entry = children.extract(pid)) offspring.pids.push_back(entry.mapped());
    }
  }
  return all;
}

std::int64_t start_tick_of(pid_t pid) {
  constexpr int fields_between = 19;  // From the command's name to the start time, in proc(5).
  std::int64_t ticks = 0;
  stat_fields(pid, fields_between) >> ticks;
  return ticks;
}

Instant start_time_of(pid_t pid) {
  const std::int64_t ticks = start_tick_of(pid);
  timespec uptime{};
  ::clock_gettime(CLOCK_BOOTTIME, &uptime);
  const Instant boot =
      Clock::now() - std::chrono::seconds(uptime.tv_sec) - std::chrono::nanoseconds(uptime.tv_nsec);
  return boot + ticks * (Duration(1s) / ::sysconf(_SC_CLK_TCK));
}

// Reading /proc/PID/stat would wait for a process that is stuck in execve.
Activity activity_from(pid_t pid) {
  Activity activity{.processor_time = processor_time(pid)};
  for (const pid_t thread : threads_of(pid)) {
    activity.is_busy |= is_busy(thread);
    for (const pid_t child : children_of_thread(thread)) {
      const Activity below = activity_from(child);
      activity.is_busy |= below.is_busy;
      activity.processor_time += below.processor_time;
    }
  }
  return activity;
}

std::string command_of(pid_t pid) {
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", pid)), name);
  return name;
}

std::string arguments_of(pid_t pid) {
  std::ostringstream words;
  words << std::ifstream(fmt::format("/proc/{}/cmdline", pid)).rdbuf();
  return words.str();
}

std::string variable_of(pid_t pid, const std::string& name) {
  std::ifstream file(fmt::format("/proc/{}/environ", pid));
  for (std::string entry; std::getline(file, entry, '\0');) {
    if (entry.starts_with(name + "=")) return entry.substr(name.size() + 1);
  }
  return "";
}

bool has_child_with_variable(const std::string& name, const std::string& value) {
  return std::ranges::any_of(children_of_thread(::getpid()), [&](pid_t child) {
    return ::getsid(child) != ::getsid(0) && has_memory(child) && !is_keeper(child) &&
           (arguments_of(child).empty() || variable_of(child, name) == value ||
            arguments_of(child).empty());
  });
}

std::string name_of_process(pid_t pid) { return fmt::format("{} (pid {})", command_of(pid), pid); }

std::vector<pid_t> threads_of(pid_t process) {
  return list_ids(fmt::format("/proc/{}/task", process));
}

std::vector<pid_t> children_of_thread(pid_t thread) {
  std::ifstream file(fmt::format("/proc/{0}/task/{0}/children", thread));
  return {std::istream_iterator<pid_t>(file), {}};
}

pid_t parent_of(pid_t pid) { return read_status(pid).parent; }

pid_t tracer_of(pid_t thread) { return read_status(thread).tracer; }

pid_t process_of(pid_t thread) { return read_status(thread).process; }

pid_t find_thread_below(pid_t process, ino_t pid_namespace, pid_t inner_id) {
  for (const pid_t thread : threads_of(process)) {
    struct stat status {};
    if (read_status(thread).inner_id == inner_id &&
        ::stat(fmt::format("/proc/{}/ns/pid", thread).c_str(), &status) == 0 &&
        status.st_ino == pid_namespace) {
      return thread;
    }
    for (const pid_t child : children_of_thread(thread)) {
      if (const pid_t found = find_thread_below(child, pid_namespace, inner_id)) return found;
    }
  }
  return 0;
}

pid_t child_above(pid_t pid) {
  const pid_t self = ::getpid();
  while (pid > 1) {
    const ProcStatus status = read_status(pid);
    if (status.parent == self) return status.process;
    pid = status.parent;
  }
  return 0;
}

std::optional<std::uint64_t> stop_signature(pid_t pid, const snapshot::files::Watcher* watcher) {
  const ProcStatus status = read_status(pid);
  // /proc shows a traced process as held by its tracer, whatever has stopped it.
  const bool is_stopped = watcher != nullptr ? watcher->is_stopped(pid) : status.state == 'T';
  if (!is_stopped) return std::nullopt;
  return status.context_switches;
}

bool is_killed_or_gone(pid_t pid) {
  const ProcStatus status = read_status(pid);
  if (status.process == 0) return ::kill(pid, 0) != 0 && errno == ESRCH;
  return (status.pending_signals >> (SIGKILL - 1) & 1) != 0;
}

bool has_memory(pid_t pid) { return read_status(pid).has_memory; }

int fatal_signal_of(pid_t pid) {
  constexpr int fields_before_exit_code = 49;
  int status = 0;
  if (!has_memory(pid)) stat_fields(pid, fields_before_exit_code) >> status;
  return WIFSIGNALED(status) ? WTERMSIG(status) : 0;
}

bool is_dumping_core(pid_t pid) { return read_status(pid).is_dumping_core; }

std::uint64_t bytes_written_by(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/io", pid));
  std::uint64_t count = 0;
  for (std::string name; file >> name >> count;) {
    if (name == "wchar:") return count;
  }
  return 0;
}

namespace {

// Reading /proc/PID/stat would wait for a process that is stuck in execve, so only one that sleeps
// is asked.
Duration time_of_reaped_children(pid_t pid) {
  constexpr int fields_before = 13;  // Between the name and cutime.
  if (read_status(pid).state != 'S') return {};
  std::istringstream fields = stat_fields(pid, fields_before);
  std::int64_t user = 0;
  std::int64_t system = 0;
  fields >> user >> system;
  return (user + system) * Duration(1s) / ::sysconf(_SC_CLK_TCK);
}

}  // namespace

Duration processor_time_below(pid_t pid) {
  Duration total = processor_time(pid);
  // First, or a child that is reaped meanwhile would count twice.
  total += time_of_reaped_children(pid);
  for (const pid_t thread : threads_of(pid)) {
    for (const pid_t child : children_of_thread(thread)) total += processor_time_below(child);
  }
  return total;
}

std::uint64_t private_memory(pid_t pid) { return read_status(pid).private_kib << 10; }

std::uint64_t private_memory_below(pid_t pid) {
  std::uint64_t sum = 0;
  for (const pid_t thread : threads_of(pid)) {
    for (const pid_t child : children_of_thread(thread))
      sum += private_memory(child) + private_memory_below(child);
  }
  return sum;
}

}  // namespace tocsin::agent
