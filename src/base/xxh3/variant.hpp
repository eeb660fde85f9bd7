// xxHash chooses its vector instructions when it is compiled, and its static library has only SSE2.
// So each file that includes this gets a copy of its own, for the instructions that the file is
// compiled with. All variants give the same values.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tocsin::xxh3 {

struct Variant {
  decltype(&XXH3_64bits) hash;
  decltype(&XXH3_64bits_update) update;
  decltype(&XXH3_128bits_withSeed) wide_hash;
};

extern const Variant avx2;
extern const Variant avx512;

}  // namespace tocsin::xxh3
