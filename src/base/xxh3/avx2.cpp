#include "base/xxh3/variant.hpp"

const tocsin::xxh3::Variant tocsin::xxh3::avx2{XXH3_64bits, XXH3_64bits_update,
                                               XXH3_128bits_withSeed};
