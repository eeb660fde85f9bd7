#include "board/singleton_agent.hpp"

#include <dlfcn.h>
#include <sys/wait.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/close_descriptors.hpp"
#include "base/error.hpp"
#include "board/channel.hpp"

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

bool is_set(const char* name) { return std::getenv(name) != nullptr; }

bool is_over_one(const char* name) {
  const char* const value = std::getenv(name);
  return value != nullptr && std::strtol(value, nullptr, 10) > 1;
}

// Such a launcher offers its processes a way to find each other, so they are meant to be one job.
// A command that one of our own ranks runs has the sizes too, and is meant to be alone.
bool is_one_of_another_launchers_ranks() {
  if (is_set("TOCSIN_SIZE")) return false;
  if (is_set("PMI_FD") && is_over_one("PMI_SIZE")) return true;
  return is_set("PMIX_RANK") &&
         (is_over_one("OMPI_COMM_WORLD_SIZE") || is_over_one("SLURM_STEP_NUM_TASKS"));
}

}  // namespace

Descriptor start_singleton_agent() {
  if (is_one_of_another_launchers_ranks()) {
    throw Error(
        "srun or another MPI's launcher has started this program, so each rank would be a job of "
        "one. Start it with Tocsin's mpiexec, or unset PMI_FD and PMIX_RANK if it is to run alone");
  }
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
