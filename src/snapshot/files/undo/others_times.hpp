// An undo sets a file's time of modification back, but leaves somebody else's edit in place if the
// job has not written over it. `make` and `rsync` notice that edit only by its time. So the file
// gets the newest time that provably none of the job's calls has given it, if there is one.
//
// The job's own next write may have hidden that time, as on a file server. Then the bytes decide: a
// small file that the undo would not bring back to its old checksum keeps the time that it has. A
// large one is not read. It gets its old time, which the restored job may rely on, and gets the
// later one back at the end of the run unless something has written to it by then.
#pragma once

#include "snapshot/files/undo/authorship.hpp"
#include "snapshot/files/undo/kept_folder.hpp"

namespace tocsin::snapshot::files {

// Sets `others_time_ns` in the bursts of each such file, before the undo has touched any. Returns
// the large files that are in doubt. Throws Error.
[[nodiscard]] std::vector<KeptFolder::Time> mark_others_times(const Journal& journal,
                                                              const Authorship& authorship,
                                                              History& history);

}  // namespace tocsin::snapshot::files
