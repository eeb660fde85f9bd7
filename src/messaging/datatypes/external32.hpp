// MPI's portable representation: big-endian, with fixed widths, and IEEE quadruple precision for
// long double. The packed side must have room for `external32_size(type)` bytes for each item.
#pragma once

#include <cstddef>

#include "messaging/datatypes/buffer.hpp"

namespace tocsin::messaging {

[[nodiscard]] std::size_t external32_size(const Datatype& type);
void pack_external32(ConstBuffer from, std::byte* to);
void unpack_external32(const std::byte* from, Buffer to);

}  // namespace tocsin::messaging
