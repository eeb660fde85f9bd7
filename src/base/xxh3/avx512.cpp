#include "base/xxh3/variant.hpp"

const tocsin::xxh3::Variant tocsin::xxh3::avx512 = wide_variant;
