#pragma once

#include <memory>
#include <variant>

#include "base/descriptor.hpp"
#include "base/wire.hpp"

namespace tocsin::store {

// Bytes of a buffer in memory, which go to a socket by sendfile. The sender then neither copies nor
// reads them. While this object lives, the buffer's file is not used for another version.
struct StoredBlock {
  std::shared_ptr<const Descriptor> file;
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  std::uint64_t checksum = 0;  // See BlockChecksums::combined.
};

// The data that follows a message between two checkpoint servers.
using Payload = std::variant<Bytes, StoredBlock>;

[[nodiscard]] std::size_t size_of(const Payload& payload);
// Replaces a StoredBlock with a copy of its bytes. Throws Error.
Bytes& make_own_copy(Payload& payload);

}  // namespace tocsin::store
