// The names of journals. Another user who knew one in advance could take it first, so they are
// keyed hashes: every node of the job arrives at the same, and nobody else can.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tocsin::snapshot::files {

inline constexpr std::string_view journal_prefix = ".tocsin-undo-";
// In a checkpoint folder, the copy of the list of journals (listing.hpp). The prefix hides it too.
inline constexpr const char* list_copy_name = ".tocsin-undo-list";

// Name a job, and one of its hosts, in the names of a journal's files. The first starts the second.
[[nodiscard]] std::string job_name(JobId job);
[[nodiscard]] std::string writer_name(JobId job, NodeId host);

// Where the home journal of a run with --checkpoint-dir may be, the likeliest first: in the working
// folder, above it once the job has moved that away, or else in the checkpoint folder.
[[nodiscard]] std::vector<std::string> places_of_home(const std::string& working_folder,
                                                      const std::string& checkpoint_folder,
                                                      const std::string& name);

// Derived from the job's key, which the tracer is not given.
[[nodiscard]] Bytes naming_key(ByteView job_key);
// The path of the job's journal in `folder`. Later attempts are for when a name has been taken.
[[nodiscard]] std::string journal_in(const std::string& folder, JobId job, ByteView naming_key,
                                     std::uint32_t attempt = 0);

}  // namespace tocsin::snapshot::files
