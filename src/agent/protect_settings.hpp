#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace tocsin::agent {

// How `mpiexec --protect` checkpoints a job. The same on every node.
struct ProtectSettings {
  std::optional<Duration> interval;        // Empty means that it follows the measured cost.
  std::vector<std::string> ignored_paths;  // Files at or under these are not rolled back.
};

}  // namespace tocsin::agent
