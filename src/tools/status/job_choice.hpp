// The flags by which a command finds a running job.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "launch/flags.hpp"
#include "tools/status/client.hpp"

namespace tocsin::tools::status {

struct JobChoice {
  std::string job;
  std::vector<std::string> hosts;
  std::string key_path;
  std::optional<std::uint16_t> port;
  Duration timeout = 2s;
};

// Returns `flags`, followed by those that fill in `choice`.
[[nodiscard]] std::vector<launch::Flag> with_flags_for(JobChoice& choice,
                                                       std::vector<launch::Flag> flags);
// Throws Error. For a job of another build, or Slurm's id of one that runs elsewhere, it executes
// `tocsin COMMAND WORDS` there.
[[nodiscard]] StatusClient find_job(const JobChoice& choice, const std::string& command,
                                    launch::Words words);

}  // namespace tocsin::tools::status
