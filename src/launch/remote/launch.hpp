#pragma once

#include "launch/options.hpp"
#include "launch/requeue.hpp"

namespace tocsin::launch {

// Starts the job on all its hosts, through ssh or srun, and returns how it ended. `words` is the
// command line from which `options` came. Throws Error.
[[nodiscard]] Ending launch_job(RunOptions options, Words given);

// For a job that has finished, by the launcher's folder. That may be an old one on a disk of its
// own, so this throws Error if a host that can be reached has another run that is unfinished.
void confirm_finish_with_hosts(const RunOptions& options, Words words);

}  // namespace tocsin::launch
