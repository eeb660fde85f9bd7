#include "base/xxh3/variant.hpp"

const tocsin::xxh3::Variant tocsin::xxh3::avx2 = wide_variant;
