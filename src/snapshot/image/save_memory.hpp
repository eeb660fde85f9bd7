// Lists the process's mappings, and the pages that an image must hold: those that the process has
// written. Pages that it never touched, and unchanged pages of files, are left out.
#pragma once

#include "snapshot/image/draft.hpp"
#include "snapshot/image/image.hpp"

namespace tocsin::image {

// The draft's open files must have been listed already.
[[nodiscard]] MaybeObstacle list_memory(Draft& draft, const Exclusions& exclusions);

}  // namespace tocsin::image
