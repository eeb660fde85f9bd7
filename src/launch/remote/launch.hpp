#pragma once

#include "launch/options.hpp"

namespace tocsin::launch {

// Starts the job on all its hosts, through ssh or srun, and returns its exit status. `words` is the
// command line from which `options` came. Throws Error.
[[nodiscard]] int launch_job(RunOptions options, Words given);

// For a job that has finished, by the launcher's folder. That may be an old one on a disk of its
// own, so this throws Error if a host that can be reached has another run that is unfinished.
void confirm_finish_with_hosts(const RunOptions& options, Words words);

}  // namespace tocsin::launch
