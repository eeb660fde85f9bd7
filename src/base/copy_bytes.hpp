#pragma once

#include <cstddef>
#include <cstring>

#include "base/wire.hpp"

namespace tocsin {

// Unlike memcpy, it takes null for no bytes. GCC 12's `std::ranges::copy` moves a span's bytes one
// at a time, which is a tenth as fast.
inline void copy_bytes(ByteView from, std::byte* to) {
  if (!from.empty()) std::memcpy(to, from.data(), from.size());
}

}  // namespace tocsin
