// The names of journals. Another user who knew one in advance could take it first, so they are
// keyed hashes: every node of the job arrives at the same, and nobody else can.
#pragma once

#include <string>
#include <string_view>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tocsin::snapshot::files {

inline constexpr std::string_view journal_prefix = ".tocsin-undo-";

// Name a job, and one of its hosts, in the names of a journal's files. The first starts the second.
[[nodiscard]] std::string job_name(JobId job);
[[nodiscard]] std::string writer_name(JobId job, NodeId host);

// Starts the name of the mark that each run leaves in the journals beside its files. It stands for
// the two folders that the runs of one job have in common, whichever hosts they have.
[[nodiscard]] std::string run_mark_prefix(const std::string& checkpoint_folder,
                                          const std::string& working_folder);

// Derived from the job's key, which the tracer is not given.
[[nodiscard]] Bytes naming_key(ByteView job_key);
// The path of the job's journal in `folder`. Later attempts are for when a name has been taken.
[[nodiscard]] std::string journal_in(const std::string& folder, JobId job, ByteView naming_key,
                                     std::uint32_t attempt = 0);

}  // namespace tocsin::snapshot::files
