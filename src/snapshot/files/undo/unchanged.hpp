#pragma once

#include "snapshot/files/journal/journal.hpp"

namespace tocsin::snapshot::files {

// Throws Error, naming a file if it can, unless the journal shows that the job has changed nothing
// between those two versions.
void require_no_change(const Journal& journal, std::uint64_t older, std::uint64_t newer);

}  // namespace tocsin::snapshot::files
