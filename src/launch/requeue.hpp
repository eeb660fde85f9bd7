// --requeue: has Slurm run the batch job again if the run is saved and not finished, or if the
// machines have ended it. Only the program's own failure, a refusal or a cancel is final, and so is
// the third try in a row that gets no new checkpoint to the folder.
#pragma once

#include <functional>

#include "launch/options.hpp"

namespace tocsin::launch {

struct Ending {
  int status = 0;
  bool is_machines_fault = false;
};

// Calls `run`, and returns its status. Under --requeue, it does so in a child process, which a
// stored run may hand over to another build, and returns in both. Throws Error.
[[nodiscard]] int run_and_requeue(RunOptions& options, const std::function<Ending()>& run);

// For a host whose launcher has not acknowledged `outcome`. If the batch host is lost, so is the
// script, and Slurm would hold the nodes until the time limit. `wait` pauses, and returns false if
// there is no more use in that.
void stand_in_for_batch_host(const RunOptions& options, const agent::NodeExit& outcome,
                             const std::function<bool()>& wait);

// Call it for a run that is not finished. When this batch job is requeued it may skip that run, and
// none that another has finished.
void note_batch_job(const std::string& folder);
[[nodiscard]] bool is_this_batch_jobs(const std::string& folder);
inline constexpr const char* batch_job_prefix = ".tocsin-batch-job.";

}  // namespace tocsin::launch
