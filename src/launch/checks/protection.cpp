#include "launch/checks/protection.hpp"

#include <fmt/format.h>
#include <linux/seccomp.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <climits>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/error.hpp"
#include "launch/remote/preflight.hpp"

namespace tocsin::launch {
namespace {

// Only a trial tells, since Yama, SELinux and a container's filter may each forbid it.
bool may_trace_a_child() {
  const pid_t child = checked(::fork(), "start a process");
  if (child == 0) ::_exit(::ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) == 0 ? 0 : 1);
  int status = 0;
  while (checked(::waitpid(child, &status, 0), "wait for a process") && WIFSTOPPED(status)) {
    ::ptrace(PTRACE_CONT, child, nullptr, 0);
  }
  return status == 0;
}

std::string cure_for_tracing() {
  int scope = 0;
  std::ifstream("/proc/sys/kernel/yama/ptrace_scope") >> scope;
  return scope > 1 ? "As root, run `sysctl -w kernel.yama.ptrace_scope=1`."
                   : "Allow ptrace in the container, and run mpiexec under no debugger or strace.";
}

bool has_seccomp_tracing() {
  const std::uint32_t action = SECCOMP_RET_TRACE;
  return ::syscall(SYS_seccomp, SECCOMP_GET_ACTION_AVAIL, 0, &action) == 0;
}

}  // namespace

std::string check_protection() {
  const auto refuse = [](std::string_view problem) {
    throw Error(fmt::format("--protect cannot work here: {}", problem));
  };
  if (const auto lack = image::check_kernel()) refuse(*lack);
  if (std::error_code ignored; std::filesystem::current_path(ignored).native().size() >= PATH_MAX)
    refuse(
        "the working folder's path has over 4,095 bytes\n  Give the job one with a shorter path.");
  if (!has_seccomp_tracing()) {
    refuse("seccomp filters are not available\n  Allow the seccomp call in the container.");
  }
  if (!may_trace_a_child()) {
    refuse("a process may not trace its children\n  " + cure_for_tracing());
  }
  return "processes can be saved and restored, and their files watched";
}

std::optional<std::string> compare_processors(const std::vector<HostProcessor>& hosts) {
  for (const HostProcessor& other : hosts) {
    // If any two differ, one of them differs from the first.
    for (const auto& [origin, target] : {std::pair(&hosts[0], &other), {&other, &hosts[0]}}) {
      const auto reason = image::mismatch(origin->processor, target->processor);
      if (!reason) continue;
      std::vector<std::string> names;
      for (const HostProcessor& host : hosts) {
        if (image::mismatch(origin->processor, host.processor) == reason)
          names.push_back(host.name);
      }
      return fmt::format(
          "on {}, the processor {}, so ranks from {} cannot be restored there\n  For protection "
          "from the loss of any host, use hosts of one kind.",
          list_briefly(names), *reason, origin->name);
    }
  }
  return std::nullopt;
}

}  // namespace tocsin::launch
