#pragma once

#include <sched.h>
#include <sys/types.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

namespace tocsin::agent {

// The job's own program, which is the only one that an agent ever runs.
class Program {
 public:
  // Descriptors for a child. It keeps the agent's own where `output` or `errors` is negative.
  struct Streams {
    int input = -1;
    int output = -1;
    int errors = -1;
    int channel = -1;  // Left open under this same number.
  };

  // `additions` are NAME=VALUE, and prevail over the agent's own environment.
  Program(std::vector<std::string> command, std::span<const std::string> additions);

  // Starts it as the leader of a new process group; it dies with the calling thread. The cost does
  // not depend on how much memory the agent holds. Throws Error if the program cannot be run.
  // It is bound to `cores`, unless that is null.
  [[nodiscard]] pid_t start(const Streams& streams, std::span<const std::string> additions,
                            const std::optional<std::vector<std::string>>& other_arguments,
                            const cpu_set_t* cores);

 private:
  std::vector<std::string> command_;
  std::vector<std::string> environment_;
};

}  // namespace tocsin::agent
