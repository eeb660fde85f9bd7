#include "agent/children/process_table.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>

#include "base/error.hpp"

namespace tocsin::agent {
namespace {

struct Status {
  char state = '?';
  pid_t parent = 0;
  bool has_memory = false;
  std::uint64_t context_switches = 0;
};

Status read_status(pid_t pid) {
  Status status;
  std::ifstream file(fmt::format("/proc/{}/status", pid));
  for (std::string name, value; std::getline(file, name, '\t') && std::getline(file, value);) {
    if (name == "State:") status.state = value[0];
    if (name == "PPid:") status.parent = std::atoi(value.c_str());
    if (name == "VmSize:") status.has_memory = true;
    if (name.ends_with("ctxt_switches:")) status.context_switches += std::atoll(value.c_str());
  }
  return status;
}

bool could_wait_for(idtype_t kind, pid_t pid) {
  siginfo_t unused{};
  return ::waitid(kind, pid, &unused, WEXITED | WNOHANG | WNOWAIT) == 0;
}

}  // namespace

void adopt_orphans() { checked(::prctl(PR_SET_CHILD_SUBREAPER, 1), "adopt orphaned processes"); }

std::optional<ChildChange> next_child_change() {
  int status = 0;
  const pid_t pid = ::waitpid(-1, &status, WNOHANG | WUNTRACED);
  if (pid <= 0) return std::nullopt;
  if (WIFSTOPPED(status)) return ChildChange{pid, std::nullopt};
  if (WIFSIGNALED(status)) return ChildChange{pid, ExitStatus{.signal = WTERMSIG(status)}};
  return ChildChange{pid, ExitStatus{.code = WEXITSTATUS(status)}};
}

bool has_children() { return could_wait_for(P_ALL, 0); }

std::size_t kill_children(const std::function<bool(pid_t)>& spared) {
  std::size_t count = 0;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", ignored)) {
    const pid_t pid = std::atoi(entry.path().filename().c_str());
    // A child's pid cannot be reused before we reap it, so this hits nobody else.
    if (pid > 0 && !(spared && spared(pid)) && could_wait_for(P_PID, pid)) {
      ::kill(pid, SIGKILL);
      ++count;
    }
  }
  return count;
}

pid_t child_above(pid_t pid) {
  const pid_t self = ::getpid();
  while (pid > 1) {
    const pid_t parent = read_status(pid).parent;
    if (parent == self) return pid;
    pid = parent;
  }
  return 0;
}

std::optional<std::uint64_t> stop_mark(pid_t pid) {
  const Status status = read_status(pid);
  if (status.state != 'T') return std::nullopt;
  return status.context_switches;
}

bool has_memory(pid_t pid) { return read_status(pid).has_memory; }

std::string signal_name(int signal) {
  const char* name = ::sigabbrev_np(signal);
  return name != nullptr ? fmt::format("SIG{}", name) : fmt::format("signal {}", signal);
}

}  // namespace tocsin::agent
