// What a job may have done while its launcher could not hear it. The hosts note that in their
// checkpoint folders, and look there when the launcher starts the run again under --readmit. Each
// note names its job, and counts only for the launcher that has started that job.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hpp"

namespace tocsin::launch {

// A host refuses with these words if the last job has ended by itself or was stopped.
inline constexpr std::string_view ended_unheard =
    "the job has ended while mpiexec had no contact with it, so the run is not started again";

// For a launcher's first job.
void forget_unheard(const std::string& folder);
[[nodiscard]] bool has_ended_unheard(const std::string& folder, JobId job);
// Whether `job` was using the folder when SIGTERM to all its hosts ended it.
[[nodiscard]] bool has_seen_preemption(const std::string& folder, JobId job);

// Call it before a checkpoint is confirmed, since a job that resumes from that does not print the
// earlier lines again. `login` is never used twice in one job.
void note_unsent_output(const std::string& folder, JobId job, const std::string& login,
                        bool is_unsent);
[[nodiscard]] bool has_unsent_output(const std::string& folder, const std::vector<JobId>& jobs);

}  // namespace tocsin::launch
