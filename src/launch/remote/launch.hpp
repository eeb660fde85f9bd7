#pragma once

#include "launch/options.hpp"

namespace tocsin::launch {

// Starts the job on all its hosts, through ssh or srun, and returns its exit status. `words` is the
// command line from which `options` came. Throws Error.
[[nodiscard]] int launch_job(RunOptions options, Words given);

}  // namespace tocsin::launch
