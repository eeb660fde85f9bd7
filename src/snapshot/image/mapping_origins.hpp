// A mapping keeps alive the open file through which it was made, and so that file's locks of
// flock(2) and F_OFD_SETLK, also those that are taken later. A restore therefore has to map it
// through the same descriptor, if that is still open.
//
// The kernel never says which one that was. But it joins two neighbouring mappings only if they are
// of one open file. So a sample of the mapping is put beside a new mapping through the descriptor.
// If only a relative still has a descriptor with a lock, that one is borrowed for the experiment.
#pragma once

#include <sys/mman.h>

#include "snapshot/image/draft.hpp"

namespace tocsin::image {

// The tracer does not stop an mmap with all these flags, none of which has an effect.
inline constexpr int probe_mapping_flags = MAP_DENYWRITE | MAP_EXECUTABLE | MAP_NONBLOCK;

// Sets Region::descriptor. Call it once the draft has the open files and the regions, while the
// other threads are parked.
void find_mapping_origins(Draft& draft);

}  // namespace tocsin::image
