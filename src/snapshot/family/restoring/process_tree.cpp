#include "snapshot/family/restoring/process_tree.hpp"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <span>

#include "base/pipe.hpp"

namespace tocsin::snapshot::family {
namespace {

constexpr std::string_view action = "start a process";

[[noreturn]] void end_with(int wait_status) {
  if (WIFSIGNALED(wait_status)) {
    ::prctl(PR_SET_DUMPABLE, 0);
    ::signal(WTERMSIG(wait_status), SIG_DFL);
    ::kill(::getpid(), WTERMSIG(wait_status));
  }
  ::_exit(WEXITSTATUS(wait_status));
}

void await_end(pid_t child, int options) {
  siginfo_t ignored{};
  TEMP_FAILURE_RETRY(::waitid(P_PID, child, &ignored, WEXITED | options));
}

// True in the new process.
bool fork_as(const Member& member) {
  const pid_t child = checked(::fork(), action);
  if (child == 0) {
    // The agent adopts a process whose parent has ended.
    if (!member.parent && checked(::fork(), action) != 0) ::_exit(EXIT_SUCCESS);
    return true;
  }
  if (!member.parent) await_end(child, 0);
  if (member.wait_status) await_end(child, WNOWAIT);
  return false;
}

}  // namespace

Place grow_process_tree(const std::vector<Member>& members) {
  void* memory = ::mmap(nullptr, members.size() * sizeof(int), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw_system_error(action);
  const std::span pids(static_cast<int*>(memory), members.size());
  Pipe barrier = make_pipe();

  // Children come after their parent, so a new process goes on with the same loop.
  std::uint32_t own = 0;
  pids[own] = ::getpid();
  for (std::uint32_t index = 1; index < members.size(); ++index) {
    const Member& member = members[index];
    if (member.parent.value_or(0) != own || !fork_as(member)) continue;
    own = index;
    pids[own] = ::getpid();
    if (member.wait_status) end_with(*member.wait_status);
    if (member.session == member.pid) ::setsid();
    if (member.group == member.pid) ::setpgid(0, 0);
  }
  barrier.writing.reset();
  char byte = 0;
  TEMP_FAILURE_RETRY(::read(barrier.reading.get(), &byte, 1));
  if (std::ranges::count(pids, 0) > 0) ::raise(SIGKILL);  // Its parent was killed, or has failed.

  const auto leader = std::ranges::find(members, members[own].group, &Member::pid);
  if (leader != members.end()) ::setpgid(0, pids[leader - members.begin()]);
  return {own, {pids.begin(), pids.end()}};
}

}  // namespace tocsin::snapshot::family
