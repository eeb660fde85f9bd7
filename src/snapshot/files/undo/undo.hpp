#pragma once

#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/messages.hpp"
#include "snapshot/files/undo/lineage.hpp"

namespace tocsin::snapshot::files {

// Undoes what any node has recorded in `journal` since the request's version, newest first, and
// removes those records. Of the nodes that share the journal, the first to arrive does it all, and
// the others return at once. Throws Error.
void undo(Journal& journal, JobId job, const Undo& request, const IsIgnored& is_ignored);

}  // namespace tocsin::snapshot::files
