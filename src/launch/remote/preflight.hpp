// The checks before a job starts, shared by a launch and by `tocsin doctor`.
#pragma once

#include <string>
#include <vector>

#include "launch/remote/proxy_set.hpp"

namespace tocsin::launch {

enum class PreflightMode {
  launch,  // Stops once spares cannot make up for the hosts that fail, and tries only a few paths
           // from each.
  doctor,
};

struct Preflight {
  std::vector<std::string> problems;   // They prevent the job. Each has its remedy.
  std::vector<HostIndex> unreachable;  // The hosts whose login has failed, or that did not answer.
  std::vector<HostIndex> at_fault;     // Those, and all others that a problem is blamed on.
};

// Exchanges the RecordedRun messages, and gives `options` the blocks of ranks that they name.
[[nodiscard]] Preflight take_blocks_from_hosts(ProxySet& proxies, RunOptions& options);

// Has every host prepare itself and then try to reach other hosts. A signal ends the checks early.
[[nodiscard]] Preflight run_preflight(ProxySet& proxies, const RunOptions& options,
                                      PreflightMode mode);

// Under --protect, a warning if some host that is ready could not restore the ranks of another.
[[nodiscard]] std::optional<std::string> compare_processors(const ProxySet& proxies,
                                                            const RunOptions& options);

[[nodiscard]] std::vector<std::string> names_of(const ProxySet& proxies,
                                                const std::vector<HostIndex>& hosts);
// "a, b, c and 5 more"
[[nodiscard]] std::string list_briefly(const std::vector<std::string>& names);

}  // namespace tocsin::launch
