// A loss of power may take the last records of what a node has made in its new folders
// (recording/new_folders.hpp). Whatever of the user's was born there in those seconds, and has no
// record, may be the job's. So the undo takes it away. It has no hashes, and so its bytes are kept.
#pragma once

#include "snapshot/files/undo/history.hpp"

namespace tocsin::snapshot::files {

// Adds a step for each such entry, after those of the log that is being read, which begin at
// `first_step`. `end` is beyond the offsets of all its records. Throws Error.
void add_lost_creations(const Journal& journal,
                        const std::multimap<std::uint64_t, CoveredFolder>& covers,
                        std::size_t first_step, std::uint64_t end, History& history);

}  // namespace tocsin::snapshot::files
