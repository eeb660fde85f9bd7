#pragma once

#include "snapshot/files/undo/history.hpp"

namespace tocsin::snapshot::files {

// A file that undoing `history` would touch, and that somebody outside the job has changed since
// the job did. Each burst notes the file's stamp before and after it. A stamp is explained if some
// burst left the file so, or if another node's burst was under way at the time.
//
// `this_job` starts the names of this job's writers. Those of an earlier job may have lost power,
// and their last writes with it.
[[nodiscard]] std::optional<std::string> find_foreign_change(const History& history,
                                                             std::string_view this_job);

// Whether the job has changed whatever is at `path`.
[[nodiscard]] bool is_changed_by_job(const History& history, const std::string& path);

}  // namespace tocsin::snapshot::files
