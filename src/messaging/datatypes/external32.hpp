// MPI's portable representation: big-endian, with fixed widths, and IEEE quadruple precision for
// long double. The packed side must have room for `external32_size(type)` bytes for each item.
#pragma once

#include <cstddef>
#include <cstdint>

#include "messaging/datatypes/buffer.hpp"

namespace tocsin::messaging {

[[nodiscard]] std::size_t external32_size(const Datatype& type);
void pack_external32(ConstBuffer from, std::byte* to);
// Stops once it has filled `size_max` bytes of the data.
void unpack_external32(const std::byte* from, Buffer to, std::size_t size_max = SIZE_MAX);

}  // namespace tocsin::messaging
