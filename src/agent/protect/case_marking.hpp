// Leaves a job's case marks (launch/case_marks.hpp) in its checkpoint folder. Only the job that
// holds the folder does, or one that is refused would make the folder its own as well.
#pragma once

#include <set>
#include <string>

#include "agent/protect_settings.hpp"
#include "base/ids.hpp"

namespace tocsin::agent {

// Names the jobs that have added marks. Throws Error.
[[nodiscard]] std::set<std::string> list_markers(const std::string& folder);

// Puts the folder's `job_record` back from its copy, if it is damaged or missing. Both throw Error.
void mend_job_record(const std::string& folder);
void replace_job_record(const std::string& folder, const std::string& record);

// For store::FolderUser::on_held.
[[nodiscard]] std::string mark_case(const ProtectSettings& settings, JobId job);
// For store::FolderUser::before_write. A checkpoint is of no use without what the run has left in
// the folder at its start, so this keeps that from a purge, and puts back what has gone.
void renew_case(const ProtectSettings& settings, JobId job);

}  // namespace tocsin::agent
