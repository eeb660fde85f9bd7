// An undo sets a file's time of modification back, but leaves somebody else's edit in place if the
// job has not written over it. `make` and `rsync` notice that edit only by its time. So the file
// gets the newest time that provably none of the job's calls has given it, if there is one.
#pragma once

#include "snapshot/files/undo/authorship.hpp"

namespace tocsin::snapshot::files {

// Sets `others_time_ns` in the bursts of each such file, before the undo has touched any. Throws
// Error.
void mark_others_times(const Journal& journal, const Authorship& authorship, History& history);

}  // namespace tocsin::snapshot::files
