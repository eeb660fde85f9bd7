// A write to a private mapping covers the file's page with a copy, and MADV_DONTNEED uncovers it
// again. If the file has neither a name nor a descriptor, that is the only way to its bytes.
#pragma once

#include <array>

#include "snapshot/image/format.hpp"

namespace tocsin::image {

using PageBytes = std::array<std::byte, page_size>;

// The file's bytes beneath `page` of `region`, or zeros if they cannot be read. The process's own
// copy is gone for a moment, so all other threads must be parked, and the caller must not use it.
[[nodiscard]] PageBytes read_covered_page(const Region& region, std::uint64_t page);

}  // namespace tocsin::image
