// Under --readmit, a run whose job the machines have ended waits until enough hosts answer, and is
// then resumed on those. The table of hosts says which are enough.
#pragma once

#include <optional>
#include <vector>

#include "launch/options.hpp"
#include "launch/remote/host_table.hpp"

namespace tocsin::launch {

struct HostSearch {
  // For the hosts that answer. Empty after a signal, or if too few can still come.
  std::optional<RunOptions> options;
  std::optional<int> signal;
};

// `is_retry` makes it pause first. Throws Error.
[[nodiscard]] HostSearch await_enough_hosts(const RunOptions& options, Words words,
                                            HostTable& table, const std::vector<JobId>& jobs,
                                            bool is_retry);

}  // namespace tocsin::launch
