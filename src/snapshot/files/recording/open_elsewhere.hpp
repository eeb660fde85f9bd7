#pragma once

#include "snapshot/files/recording/target.hpp"

namespace tocsin::snapshot::files {

// For a regular file that is about to lose its last name. A link in the journal is the cheapest way
// to keep it, but a process that has the file open would count that link, and `st_nlink == 0` is
// how programs notice that a lock file or an input has been removed. This says whether to save the
// file's bytes instead. `is_locked` means that this node has locked it. Throws Error.
[[nodiscard]] bool should_copy_removed(const Target& target, bool is_locked);

}  // namespace tocsin::snapshot::files
