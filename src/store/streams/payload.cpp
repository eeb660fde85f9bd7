#include "store/streams/payload.hpp"

#include "base/error.hpp"
#include "store/files.hpp"

namespace tocsin::store {

Bytes& make_own_copy(Payload& payload) {
  if (const auto* stored = std::get_if<StoredBlock>(&payload)) {
    Bytes bytes(stored->size);
    const bool is_whole = read_at(stored->file->get(), stored->offset, bytes, "read a checkpoint");
    TOCSIN_ASSERT(is_whole);  // The file is sealed against shrinking.
    payload = std::move(bytes);
  }
  return std::get<Bytes>(payload);
}

std::size_t size_of(const Payload& payload) {
  const auto* stored = std::get_if<StoredBlock>(&payload);
  return stored != nullptr ? stored->size : std::get<Bytes>(payload).size();
}

}  // namespace tocsin::store
