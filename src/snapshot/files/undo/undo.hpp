#pragma once

#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/messages.hpp"
#include "snapshot/files/undo/lineage.hpp"

namespace tocsin::snapshot::files {

// Undoes what any node has recorded in `journal` since the request's version, newest first, and
// removes those records. Of the nodes that share the journal, the first to arrive does it all, and
// the others return at once. Returns the bytes that it has kept. Throws Error.
//
// A backup of the job's folders leaves out the journals that lie elsewhere, which then tell of runs
// that its checkpoint folder does not know. Only the user can say whether the files of those runs
// have all been put back. So if the journal `has_strangers`, its records are dropped on that word.
std::vector<KeptFile> undo(Journal& journal, JobId job, const Undo& request,
                           const IsIgnored& is_ignored, bool has_strangers = false);

// Throws as `undo` would, but changes none of the job's files. A refusal in one journal must not
// come after another has been undone.
void rehearse_undo(Journal& journal, JobId job, const Undo& request, const IsIgnored& is_ignored,
                   bool has_strangers);

// Whether the user has given that word.
[[nodiscard]] bool has_waiver(const Journal& journal, std::uint64_t version);

}  // namespace tocsin::snapshot::files
