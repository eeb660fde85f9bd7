// Finds the pages of a mapping that an image can leave out, at a cost that does not grow with them.
// Nothing here allocates.
#pragma once

#include "snapshot/image/format.hpp"

namespace tocsin::image {

inline constexpr int page_out = 21;  // MADV_PAGEOUT, which Linux 5.4 added.

[[nodiscard]] bool may_have_swap();

// Has the kernel take the pages that the program has given up by MADV_FREE, which a restore would
// make resident for good. It does nothing on a host with swap, where they are not the only ones
// that the kernel can take.
void drop_freed_pages(const Region& mapping, bool has_huge_pages);

// How many bytes at the start of `range` are known to have no page: none in memory or in swap, and
// no guard. `pagemap` is a descriptor of /proc/self/pagemap.
[[nodiscard]] std::uint64_t untouched_size(int pagemap, Range range);

}  // namespace tocsin::image
