// A datatype's layout as bytes, for another process of the job to rebuild.
#pragma once

#include "base/wire.hpp"
#include "messaging/datatypes/datatype.hpp"

namespace tocsin::messaging {

// The size follows the constructors' arguments, not the number of blocks that they describe.
[[nodiscard]] Bytes encode_datatype(const Datatype& type);
[[nodiscard]] DatatypeRef decode_datatype(ByteView bytes);

}  // namespace tocsin::messaging
