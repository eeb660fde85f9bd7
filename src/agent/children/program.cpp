#include "agent/children/program.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <string_view>
#include <system_error>

#include "base/error.hpp"

namespace tocsin::agent {
namespace {

std::string_view cure_for(int error) {
  switch (error) {
    case ENOENT:
      return "\n  Check its path, and its #! line if it has one. It must be present on every node.";
    case EACCES:
      return "\n  It must be a file that you may execute: see `chmod +x`.";
    case EAGAIN:
      return "\n  Raise the limit on processes with `ulimit -u`.";
    default:
      return "";
  }
}

void set_variables(std::vector<std::string>& environment, std::span<const std::string> additions) {
  for (const std::string& addition : additions) {
    const std::string prefix = addition.substr(0, addition.find('=')) + '=';
    std::erase_if(environment, [&](const std::string& old) { return old.starts_with(prefix); });
    environment.push_back(addition);
  }
}

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

// Runs in the child, on the parent's memory, so it makes nothing but system calls.
bool prepare_child(const Program::Streams& streams, const cpu_set_t* cores, pid_t parent) {
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) < 0 || ::getppid() != parent) return false;
  // A group, not a session: the scheduler may give each session a share of its own.
  if (::setpgid(0, 0) < 0) return false;
  // Shedding the agent's priority has also shed whatever `nice` the job was started with.
  ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, parent));
  // If these cores have been taken from us since, it runs on whichever are left.
  if (cores != nullptr) ::sched_setaffinity(0, sizeof *cores, cores);
  // Outside the foreground group, reading one's controlling terminal would stop the process.
  ::ioctl(streams.input, TIOCNOTTY);

  if (::dup2(streams.input, STDIN_FILENO) < 0) return false;
  if (streams.output >= 0 && ::dup2(streams.output, STDOUT_FILENO) < 0) return false;
  if (streams.errors >= 0 && ::dup2(streams.errors, STDERR_FILENO) < 0) return false;
  if (::fcntl(streams.channel, F_SETFD, 0) < 0) return false;

  ::signal(SIGPIPE, SIG_DFL);
  sigset_t none;
  ::sigemptyset(&none);
  return ::sigprocmask(SIG_SETMASK, &none, nullptr) == 0;
}

// posix_spawn cannot ask for the parent-death signal, and fork would copy the page tables of every
// checkpoint that the agent holds. Returns -1 and sets errno on failure.
[[gnu::noinline]] pid_t vfork_and_exec(char** arguments, char** environment,
                                       const Program::Streams& streams, const cpu_set_t* cores) {
  const pid_t parent = ::getpid();
  volatile int child_error = 0;
  const pid_t child = ::vfork();
  if (child == 0) {
    // Unlike execve, this hands a script with no #! line to the shell.
    if (prepare_child(streams, cores, parent)) ::execvpe(arguments[0], arguments, environment);
    child_error = errno;
    ::_exit(127);
  }
  if (child < 0 || child_error == 0) return child;
  ::waitpid(child, nullptr, 0);
  errno = child_error;
  return -1;
}

}  // namespace

Program::Program(std::vector<std::string> command, std::span<const std::string> additions)
    : command_(std::move(command)) {
  for (char** variable = environ; *variable != nullptr; ++variable) {
    environment_.emplace_back(*variable);
  }
  set_variables(environment_, additions);
}

pid_t Program::start(const Streams& streams, std::span<const std::string> additions,
                     const std::optional<std::vector<std::string>>& other_arguments,
                     const cpu_set_t* cores) {
  std::vector<std::string> environment = environment_;
  set_variables(environment, additions);
  std::vector<std::string> command = command_;
  if (other_arguments) {
    command.resize(1);
    command.insert(command.end(), other_arguments->begin(), other_arguments->end());
  }

  std::vector<char*> arguments = pointers_to(command);
  std::vector<char*> variables = pointers_to(environment);
  const pid_t child = vfork_and_exec(arguments.data(), variables.data(), streams, cores);
  if (child >= 0) return child;
  const int error = errno;
  throw Error(fmt::format("cannot run '{}': {}{}", command_.front(),
                          std::generic_category().message(error), cure_for(error)));
}

}  // namespace tocsin::agent
