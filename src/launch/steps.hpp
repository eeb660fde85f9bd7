// A job script of several steps. Each is a protected run of its own, `mpiexec --step FOLDER`, so a
// script that runs again from its top skips what has finished and resumes the rest.
#pragma once

#include "launch/options.hpp"

namespace tocsin::launch {

// A protected job takes no checkpoint until its ranks have called MPI_Init, so one that runs such a
// script would never be saved. If this process is part of a rank that has yet to call it, this ends
// that job, since the script might hide an error or go on after it. Throws Error.
void check_not_in_protected_job();

// Says that the step has finished. Throws Error if its results may be stale:
// another batch job has made them, and this one has already run a step in a folder next to it.
void skip_finished_step(const RunOptions& options);

}  // namespace tocsin::launch
