#pragma once

#include "launch/checks/check_result.hpp"
#include "launch/options.hpp"

namespace tocsin::launch {

// Says where this host would keep a protected job's checkpoints, by the size of its ranks.
[[nodiscard]] CheckResult check_checkpoint_room(const RunOptions& options);

}  // namespace tocsin::launch
