#pragma once

#include <sys/types.h>

#include "snapshot/files/recording/changes.hpp"

namespace tocsin::snapshot::files {

// For a descriptor of a stopped thread. Tocsin's own threads never seek in the program's files. Of
// other processes, this looks at the parent and the children. Throws Error.
[[nodiscard]] change::OffsetSharers find_offset_sharers(pid_t thread, int descriptor);

}  // namespace tocsin::snapshot::files
