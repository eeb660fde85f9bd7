// Under --readmit, a run whose job the machines have ended waits until enough hosts answer, and is
// then resumed on those.
//
// There is only ever one job. A node of the last one that still runs holds a lock in its folder,
// and a host that sees such a lock refuses to start. So either the hosts must share their folder,
// or each on which the last job may be running must take part.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "launch/options.hpp"

namespace tocsin::launch {

struct Comeback {
  std::vector<std::string> hosts;
  std::size_t count_min = 0;
  std::set<std::string> unaccounted;  // Those on which the last job may be running.
};

struct HostSearch {
  // For the hosts that answer. Empty after a signal, or if Slurm's allocation has too few left.
  std::optional<RunOptions> options;
  std::vector<std::string> absent;
  std::optional<int> signal;
};

// `is_retry` makes it pause first. Throws Error.
[[nodiscard]] HostSearch await_enough_hosts(const RunOptions& options, Words words,
                                            Comeback& comeback, bool is_retry);

}  // namespace tocsin::launch
