// Queries and controls processes through wait and /proc. Only `end_children` blocks.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace tocsin::snapshot::files {
class Watcher;
}

namespace tocsin::agent {

struct ExitStatus {
  int signal = 0;  // Zero if it exited.
  int code = 0;

  // As a shell would report it.
  [[nodiscard]] int as_number() const { return signal != 0 ? 128 + signal : code; }
};

struct ChildChange {
  pid_t pid = 0;
  std::optional<ExitStatus> exit;  // Empty if it was only stopped.
};

// Makes this process the parent of any descendant that loses its own.
void adopt_orphans();
// Reaps a child that has ended, or reports one that has stopped.
[[nodiscard]] std::optional<ChildChange> next_child_change();
// From now on, the thread's stops and its end are changes too. False if it cannot be traced.
[[nodiscard]] bool trace_thread(pid_t thread);
// For a traced thread: lets a signal or a stop take its course as if it were untraced.
void pass_on_stop(pid_t thread);
[[nodiscard]] bool has_children();
// A keeper holds a dead rank's memory until the store has done with it (base/loan_format.hpp).
[[nodiscard]] bool is_keeper(pid_t pid);
[[nodiscard]] bool has_children_besides_keepers();
// Sends SIGKILL to each child that is not spared, and returns how many there were, zombies
// included. Their children become ours, so repeating this until none is left kills every
// descendant.
std::size_t kill_children(const std::function<bool(pid_t)>& spared = nullptr);
// Kills and reaps every descendant. It returns those that stay stuck in the kernel for some
// seconds, as on a frozen file system, where no signal reaches them. It leaves those behind, and
// any zombies that a tracer holds on to. SIGCHLD must be blocked.
std::vector<pid_t> end_children();

// Whether some thread of it is in a call that signals do not interrupt.
[[nodiscard]] bool is_uninterruptible(pid_t pid);
// Whether this process has threads besides the caller.
[[nodiscard]] bool has_other_threads();
// Closes every descriptor and exits. Threads that are stuck in the kernel keep the process alive,
// and would otherwise keep its ports and pipes open too.
[[noreturn]] void close_all_and_exit(int status);

// The inodes of the pipe on its standard input, and of any named pipes that it has open to read.
[[nodiscard]] std::vector<ino_t> pipes_read_by(pid_t pid);
// The inodes of the pipes that are some descendant's standard input, and have no writer left.
[[nodiscard]] std::vector<ino_t> ended_inputs_below(pid_t pid);
// A child of ours, and all that descends from it.
struct Offspring {
  std::vector<pid_t> pids;
  bool is_busy = false;  // Some thread of theirs is running, or waiting for a disk.
};
[[nodiscard]] std::map<pid_t, Offspring> offspring_of_children();
// Since the boot. It tells a process from an earlier one with its pid.
[[nodiscard]] std::int64_t start_tick_of(pid_t pid);
// Up to a tick of the kernel's clock too early.
[[nodiscard]] Instant start_time_of(pid_t pid);
[[nodiscard]] std::string command_of(pid_t pid);
// With a zero after each word.
[[nodiscard]] std::string arguments_of(pid_t pid);
// In the environment with which its program began. Empty if it is not there.
[[nodiscard]] std::string variable_of(pid_t pid, const std::string& name);
// Only among those in a session of their own. One that is in the middle of execve counts.
[[nodiscard]] bool has_child_with_variable(const std::string& name, const std::string& value);
struct Activity {
  bool is_busy = false;  // Some thread is running, or waiting for a core or a disk.
  Duration processor_time{};
};
// Of the process and its live descendants.
[[nodiscard]] Activity activity_from(pid_t pid);
// Such as "xz (pid 123)".
[[nodiscard]] std::string name_of_process(pid_t pid);

[[nodiscard]] std::vector<pid_t> threads_of(pid_t process);
// Empty on a kernel without CONFIG_PROC_CHILDREN.
[[nodiscard]] std::vector<pid_t> children_of_thread(pid_t thread);
// The thread that has this id in that pid namespace, in `process` or a descendant. Zero if none
// has.
[[nodiscard]] pid_t find_thread_below(pid_t process, ino_t pid_namespace, pid_t inner_id);
// These are zero if it is gone.
[[nodiscard]] pid_t tracer_of(pid_t thread);
[[nodiscard]] pid_t process_of(pid_t thread);
[[nodiscard]] pid_t parent_of(pid_t pid);
// The child of ours that `pid` is or descends from, or 0 if there is none.
[[nodiscard]] pid_t child_above(pid_t pid);

// Empty unless the process is stopped by a signal; one that a debugger holds does not count. Two
// calls give the same number only if it has not run in between. `watcher` is that of AgentContext.
[[nodiscard]] std::optional<std::uint64_t> stop_signature(pid_t pid,
                                                          const snapshot::files::Watcher* watcher);

// True from the moment that SIGKILL is sent to the process, and once it has been reaped.
[[nodiscard]] bool is_killed_or_gone(pid_t pid);

// False from the moment that the exiting process begins to free its memory.
[[nodiscard]] bool has_memory(pid_t pid);
// The signal that has killed a process which is not yet reaped, or else 0.
[[nodiscard]] int fatal_signal_of(pid_t pid);
[[nodiscard]] bool is_dumping_core(pid_t pid);
// By its own choice or by default.
[[nodiscard]] bool ignores(pid_t pid, int signal);
// It has a handler, or blocks the signal, as it would for sigwait or a signalfd.
[[nodiscard]] bool handles(pid_t pid, int signal);
// To any file or pipe. This may block while the process is in execve.
[[nodiscard]] std::uint64_t bytes_written_by(pid_t pid);
// Of the process and its descendants. Those that have ended may be left out at times.
[[nodiscard]] Duration processor_time_below(pid_t pid);
// The bytes that it has written to its private mappings.
[[nodiscard]] std::uint64_t private_memory(pid_t pid);
// The sum of that over its descendants.
[[nodiscard]] std::uint64_t private_memory_below(pid_t pid);

}  // namespace tocsin::agent
