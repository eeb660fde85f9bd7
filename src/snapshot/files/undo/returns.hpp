// The return of an ignored file that the job has moved to a watched path by copying it.
#pragma once

#include "snapshot/files/undo/progress_log.hpp"

namespace tocsin::snapshot::files {

// Fills in where `moved.source` lies, so that no undo puts it on another host's disk.
void note_place_of_source(MovedByCopy& moved);

// Makes the source again from `copy`, a handle, unless it is there. Returns false if its name is
// taken, or its disk is another host's, is full or has failed. Throws Error if this node is fenced.
[[nodiscard]] bool return_to_source(const MovedByCopy& moved, int copy, ProgressLog& progress);

}  // namespace tocsin::snapshot::files
