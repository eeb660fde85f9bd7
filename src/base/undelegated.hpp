#pragma once

#include "base/descriptor.hpp"

namespace tocsin {

// As openat(2) with O_CLOEXEC. A file that it makes is private.
// On NFS 4 it asks for no delegation: if this host died with one, no other could change or remove
// the file for 90 s (journal/nfs-delegations.md).
[[nodiscard]] Descriptor open_undelegated_in(int folder, const char* name, int flags);

}  // namespace tocsin
