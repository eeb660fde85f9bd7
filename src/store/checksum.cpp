#include "store/checksum.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tocsin::store {

std::uint64_t checksum(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace tocsin::store
