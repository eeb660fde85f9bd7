#include "board/singleton_agent.hpp"

#include <dlfcn.h>
#include <sys/wait.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/abstract_socket.hpp"
#include "base/close_descriptors.hpp"
#include "base/error.hpp"
#include "base/lone_program_report.hpp"
#include "board/channel.hpp"
#include "board/other_launchers.hpp"
#include "board/parent_of.hpp"

namespace tocsin::board {
namespace {

std::string agent_program() {
  Dl_info library{};
  dladdr(reinterpret_cast<void*>(&start_singleton_agent), &library);
  const std::filesystem::path folder =
      std::filesystem::weakly_canonical(library.dli_fname).parent_path();
  std::string program = folder.parent_path() / "bin" / "tocsin";
  checked(access(program.c_str(), X_OK), "run " + program + ", which a job of one needs");
  return program;
}

// See base/lone_program_report.hpp. A command that still has the job's variables is meant to be
// alone.
void tell_agent_among_ancestors() {
  if (std::getenv("TOCSIN_SIZE") != nullptr) return;
  std::error_code ignored;
  const std::string program = std::filesystem::read_symlink("/proc/self/exe", ignored);
  const Descriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  constexpr int depth_max = 64;  // In a container, /proc may be of other pids, and lead in circles.
  pid_t ancestor = getppid();
  for (int depth = 0; ancestor > 0 && depth < depth_max; ++depth, ancestor = parent_of(ancestor)) {
    const AbstractAddress agent(lone_program_socket_name(ancestor));
    if (sendto(socket.get(), program.data(), program.size(), 0, agent.get(), agent.size) >= 0)
      return;
  }
}

}  // namespace

Descriptor start_singleton_agent() {
  refuse_ranks_of_other_launchers();
  tell_agent_among_ancestors();
  const std::string program = agent_program();
  const std::string pid = std::to_string(getpid());
  auto [ours, theirs] = Channel::make_pair();

  const pid_t child = checked(fork(), "start an agent");
  if (child == 0) {
    // As a grandchild, the agent stays out of sight of the program's own calls to wait().
    if (fork() == 0) {
      dup2(theirs.get(), STDIN_FILENO);
      close_descriptors(STDERR_FILENO + 1);
      execl(program.c_str(), "tocsin", "adopt", pid.c_str(), nullptr);
    }
    _exit(0);
  }
  while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) {
  }
  return std::move(ours);
}

}  // namespace tocsin::board
