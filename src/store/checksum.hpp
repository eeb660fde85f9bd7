#pragma once

#include <cstdint>

#include "base/wire.hpp"

namespace tocsin::store {

// XXH3. It finds accidents, not forgeries.
[[nodiscard]] std::uint64_t checksum(ByteView bytes);

}  // namespace tocsin::store
