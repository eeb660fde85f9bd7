// A restore loads each region by itself. If the program had split one mapping into several regions,
// as by mprotect(2), the kernel never joins those again, and mremap(2) refuses to take them as one.
// journal/bugs/mremap-fails-after-rollback.md says why they are not restored as one.
#pragma once

#include "snapshot/image/system_call.hpp"

namespace tocsin::image {

// Makes a diverted call of mremap. If that spans neighbouring mappings that are alike, it has the
// effect that it would have on a single one.
[[nodiscard]] long remap_as_one(const SystemCall& call);

}  // namespace tocsin::image
