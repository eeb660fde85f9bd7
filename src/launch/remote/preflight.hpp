// The checks before a job starts, shared by a launch and by `tocsin doctor`.
#pragma once

#include <string>
#include <vector>

#include "launch/remote/proxy_set.hpp"

namespace tocsin::launch {

enum class PreflightMode {
  launch,  // Stops at the first host that fails, and tries only a few paths from each.
  doctor,
};

// Has every host prepare itself and then try to reach other hosts. Returns the problems that
// prevent the job, each with its remedy. A signal ends the checks early.
[[nodiscard]] std::vector<std::string> run_preflight(ProxySet& proxies, const RunOptions& options,
                                                     PreflightMode mode);

// Under --protect, a warning if some host that is ready could not restore the ranks of another.
[[nodiscard]] std::optional<std::string> compare_processors(const ProxySet& proxies,
                                                            const RunOptions& options);

// "a, b, c and 5 more"
[[nodiscard]] std::string list_briefly(const std::vector<std::string>& names);

}  // namespace tocsin::launch
