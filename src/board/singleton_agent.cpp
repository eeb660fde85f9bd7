#include "board/singleton_agent.hpp"

#include <dlfcn.h>
#include <sys/wait.h>

#include <cerrno>
#include <filesystem>
#include <string>

#include "base/close_descriptors.hpp"
#include "base/error.hpp"
#include "board/channel.hpp"
#include "board/other_launchers.hpp"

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

}  // namespace

Descriptor start_singleton_agent() {
  refuse_ranks_of_other_launchers();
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
