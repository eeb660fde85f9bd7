// All that happens before the start, for a launch and for `tocsin doctor` alike.
#pragma once

#include <string>
#include <vector>

#include "cli/remote/fleet.hpp"

namespace tocsin::cli {

enum class Thoroughness {
  launch,  // Stops at the first host that fails, and tries only a few paths from each.
  doctor,
};

// Has every host make ready and then try to reach others. Returns what stands in the way of the
// job, each with its cure. A signal cuts it short.
[[nodiscard]] std::vector<std::string> muster(Fleet& fleet, const RunOptions& options,
                                              Thoroughness thoroughness);

// "a, b, c and 5 more"
[[nodiscard]] std::string list_briefly(const std::vector<std::string>& names);

}  // namespace tocsin::cli
