// xxHash chooses its vector instructions when it is compiled, and its static library has only SSE2.
// So each file that includes this gets a copy of its own, for the instructions that the file is
// compiled with. All variants give the same values.
#pragma once

#define XXH_INLINE_ALL
#include <immintrin.h>
#include <xxhash.h>

namespace tocsin::xxh3 {

struct Variant {
  decltype(&XXH3_64bits) hash;
  decltype(&XXH3_64bits_update) update;
  decltype(&XXH3_128bits_withSeed) wide_hash;
};

#ifdef __AVX__
// GCC 12 leaves `vzeroupper` out of xxHash's functions for long inputs. With the upper halves of
// the vector registers in use, the program's own SSE code then runs up to four times slower.
template <auto function, typename... Arguments>
auto with_clean_registers(Arguments... arguments) {
  const auto result = function(arguments...);
  _mm256_zeroupper();
  return result;
}

constexpr Variant wide_variant{with_clean_registers<XXH3_64bits>,
                               with_clean_registers<XXH3_64bits_update>,
                               with_clean_registers<XXH3_128bits_withSeed>};
#endif

extern const Variant avx2;
extern const Variant avx512;

}  // namespace tocsin::xxh3
