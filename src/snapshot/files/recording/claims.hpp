#pragma once

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/recording/name_locks.hpp"

namespace tocsin::snapshot::files {

// The names on which the records of `change` depend. Throws Error.
//
// If its call would fail as things are, this throws LookupError with the call's errno. To let it
// run would be unsafe, since another process may first clear the way for it.
[[nodiscard]] NameLocks::Claim find_claim(const change::Change& change, Journals& journals);

// link(2) checks its source first, so a missing one gives ENOENT whatever is wrong with the new
// name. Throws LookupError.
void check_link_source(const std::string& source);

}  // namespace tocsin::snapshot::files
