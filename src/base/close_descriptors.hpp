// What close_range(2) does, on kernels before 5.9 as well.
#pragma once

#include <climits>

namespace tocsin {

// Closes the descriptors from `first` to `last`, inclusive. It is freestanding (see
// raw_system_call.hpp), so a child may call it between fork and exec.
void close_descriptors(int first, int last = INT_MAX);

// Gives the calling thread a descriptor table of its own, with nothing open. Returns false if the
// kernel refuses, as an old one does under a container's seccomp filter.
[[nodiscard]] bool unshare_and_close_descriptors();

}  // namespace tocsin
