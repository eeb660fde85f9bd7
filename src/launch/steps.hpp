// A job script of several steps. Each is a protected run of its own, `mpiexec --step FOLDER`, so a
// script that runs again from its top skips what has finished and resumes the rest.
#pragma once

#include "launch/options.hpp"

namespace tocsin::launch {

// A protected job takes no checkpoint until its ranks have called MPI_Init, so one that runs such a
// script would never be saved. If this process is part of a rank that has yet to call it, this ends
// that job, since the script might hide an error or go on after it. Throws Error.
void check_not_in_protected_job();

// A step's predecessors are the steps in the same parent folder that a batch job had passed when it
// first came to that step. All runs outside Slurm count as one such job. So is a step that has been
// put into the script before it, which the processes that run the script show. A step is stale if a
// predecessor has been started or resumed since the step finished. Its folder records all this.
inline constexpr std::string_view step_prefix = ".tocsin-step-";
void note_start_of_step(const std::string& folder);
// Call it when the step has succeeded or has been skipped.
void note_success_of_step(const RunOptions& options);

// Says that the step has finished. Throws Error if it is stale, unless the user has said to skip
// it.
void skip_finished_step(const RunOptions& options);

}  // namespace tocsin::launch
