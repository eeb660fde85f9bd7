#include "agent/children/async_exec.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdlib>
#include <filesystem>

#include "base/close_descriptors.hpp"
#include "base/error.hpp"
#include "base/mapping.hpp"
#include "base/pipe.hpp"
#include "base/raw_system_call.hpp"
#include "base/unclaimed_channel.hpp"

namespace tocsin::agent {
namespace {

constexpr std::size_t stack_size = 16 << 10;
constexpr long signal_set_size = 8;
constexpr long cannot_run_status = 127;

// Everything that the child reads. Plain pointers, since it may not call a container's members.
struct ExecPlan {
  const char* executable;
  const char* folder;
  char* const* arguments;
  char* const* shell_arguments;
  char* const* environment;
  AsyncExec::Streams streams;
  const int* kept;      // Descriptors to leave open, in rising order, and then INT_MAX.
  const int* withheld;  // Ends with INT_MAX too.
  int placeholder;
  const cpu_set_t* cores;
  const snapshot::files::Enlistment* enlistment;
  pid_t parent;
  int niceness;
  int outcome_pipe;
};

// execve would close them only after it has opened the program, which may block. Until then, these
// copies would keep the agent's sockets and pipes open.
TOCSIN_FREESTANDING void close_all_but(const int* kept) {
  for (long first = STDERR_FILENO + 1; first < INT_MAX; first = *kept++ + 1L) {
    close_descriptors(static_cast<int>(first), *kept - 1);
  }
}

// Returns only on failure, as `raw_system_call` does.
TOCSIN_FREESTANDING long prepare_and_execute(const ExecPlan& plan) {
  raw_system_call(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  if (raw_system_call(SYS_getppid) != plan.parent) return -ESRCH;
  // A process group, not a session: with autogroup, each session gets its own share of the CPU.
  long result = raw_system_call(SYS_setpgid);
  // SCHED_RESET_ON_FORK has also reset the niceness that the job was started with.
  raw_system_call(SYS_setpriority, PRIO_PROCESS, 0, plan.niceness);
  // If the cpuset has shrunk since, the process runs on whichever cores are left.
  if (plan.cores != nullptr) {
    raw_system_call(SYS_sched_setaffinity, 0, sizeof(cpu_set_t), pointer_argument(plan.cores));
  }

  const AsyncExec::Streams& streams = plan.streams;
  // Outside the foreground group, reading one's controlling terminal would stop the process.
  raw_system_call(SYS_ioctl, streams.input, TIOCNOTTY);
  const int sources[] = {streams.input, streams.output, streams.errors};
  for (int target = STDIN_FILENO; target <= STDERR_FILENO && result >= 0; ++target) {
    if (sources[target] >= 0) result = raw_system_call(SYS_dup2, sources[target], target);
  }
  for (const int* number = plan.withheld; *number != INT_MAX && result >= 0; ++number) {
    result = raw_system_call(SYS_dup2, plan.placeholder, *number);
  }
  if (result >= 0) result = raw_system_call(SYS_fcntl, streams.channel, F_SETFD);
  if (result < 0) return result;
  close_all_but(plan.kept);
  if (*plan.folder != '\0') result = raw_system_call(SYS_chdir, pointer_argument(plan.folder));
  if (result < 0) return result;
  if (plan.enlistment != nullptr && !enlist(*plan.enlistment)) {
    return -snapshot::files::Enlistment::error;
  }

  // In the kernel's layout, all zeros are both SIG_DFL and the empty signal set.
  static constexpr long zeroes[4] = {};
  raw_system_call(SYS_rt_sigaction, SIGPIPE, pointer_argument(zeroes), 0, signal_set_size);
  raw_system_call(SYS_rt_sigprocmask, SIG_SETMASK, pointer_argument(zeroes), 0, signal_set_size);

  const long environment = pointer_argument(plan.environment);
  result = raw_system_call(SYS_execve, pointer_argument(plan.executable),
                           pointer_argument(plan.arguments), environment);
  if (result != -ENOEXEC) return result;
  // As execvp does, hand a script with no #! line to the shell.
  return raw_system_call(SYS_execve, pointer_argument(plan.shell_arguments[0]),
                         pointer_argument(plan.shell_arguments), environment);
}

// The child shares the thread-local storage of the thread that started it, and runs at the same
// time. So all that it calls is freestanding.
TOCSIN_FREESTANDING int run_child(void* argument) {
  const ExecPlan& plan = *static_cast<const ExecPlan*>(argument);
  const int error = static_cast<int>(-prepare_and_execute(plan));
  raw_system_call(SYS_write, plan.outcome_pipe, pointer_argument(&error), sizeof error);
  return cannot_run_status;
}

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

// Owns what the plan points to.
struct AsyncExec::Child {
  Request request;
  std::vector<char*> arguments = pointers_to(request.arguments);
  std::vector<char*> shell_arguments = arguments;
  std::vector<char*> environment = pointers_to(request.environment);
  Mapping stack = Mapping::anonymous(stack_size);
  ExecPlan plan{};
};

AsyncExec::AsyncExec(EventLoop& loop, Request request, std::function<void(pid_t, int)> on_done)
    : child_(new Child{std::move(request)}), on_done_(std::move(on_done)) {
  if (!child_->stack) throw_system_error("start a process");
  Pipe pipe = make_pipe();
  checked(::fcntl(pipe.reading.get(), F_SETFL, O_NONBLOCK), "start a process");
  outcome_ = IoWatcher(loop, std::move(pipe.reading), EPOLLIN, [this](std::uint32_t) { poll(); });

  Request& owned = child_->request;
  std::vector<int>& kept = owned.inherited;
  kept.insert(kept.end(), {owned.streams.channel, pipe.writing.get(), INT_MAX});
  if (owned.enlistment) kept.push_back(owned.enlistment->pipe);
  std::ranges::sort(kept);
  owned.withheld.push_back(INT_MAX);
  child_->shell_arguments.front() = owned.executable.data();
  child_->shell_arguments.insert(child_->shell_arguments.begin(), const_cast<char*>("/bin/sh"));
  child_->plan = {.executable = owned.executable.c_str(),
                  .folder = owned.folder.c_str(),
                  .arguments = child_->arguments.data(),
                  .shell_arguments = child_->shell_arguments.data(),
                  .environment = child_->environment.data(),
                  .streams = owned.streams,
                  .kept = kept.data(),
                  .withheld = owned.withheld.data(),
                  .placeholder = owned.placeholder,
                  .cores = owned.cores ? &*owned.cores : nullptr,
                  .enlistment = owned.enlistment ? &*owned.enlistment : nullptr,
                  .parent = ::getpid(),
                  .niceness = ::getpriority(PRIO_PROCESS, 0),
                  .outcome_pipe = pipe.writing.get()};
  pid_ = unintercepted_clone(run_child, child_->stack.bytes().data() + stack_size,
                             CLONE_VM | SIGCHLD, &child_->plan);
  if (pid_ < 0 && errno == EAGAIN) {
    throw Error("cannot start a process\n  Raise the limit on processes with `ulimit -u`.");
  }
  checked(pid_, "start a process");
}

AsyncExec::~AsyncExec() = default;

void AsyncExec::poll() {
  const ssize_t size = outcome_ ? ::read(outcome_.get(), &error_, sizeof error_) : -1;
  if (size < 0) return;
  // After a failure the child still needs its stack, until it exits and so closes the pipe.
  if (size > 0) return poll();
  outcome_.reset();
  std::exchange(on_done_, nullptr)(pid_, error_);
}

std::vector<int> inheritable_descriptors() {
  std::vector<int> numbers;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", ignored)) {
    const int number = std::atoi(entry.path().filename().c_str());
    // Under another job's wrapper, our ranks' tools must not take this for their own.
    if (passes_on_unclaimed_channel(number)) continue;
    if (number > STDERR_FILENO && ::fcntl(number, F_GETFD) == 0) numbers.push_back(number);
  }
  return numbers;
}

}  // namespace tocsin::agent
