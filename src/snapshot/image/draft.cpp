#include "snapshot/image/draft.hpp"

#include <algorithm>

#include "snapshot/image/raw.hpp"

namespace tocsin::image {

std::unique_ptr<Draft, Draft::Unmap> Draft::create() {
  void* memory = raw::mmap(nullptr, sizeof(Draft), PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return nullptr;
  raw::madvise(memory, sizeof(Draft), MADV_NOHUGEPAGE);
  return std::unique_ptr<Draft, Unmap>(new (memory) Draft);
}

Slice Draft::add_bytes(std::span<const std::byte> bytes) {
  const Slice slice = add_room(bytes.size());
  std::ranges::copy(bytes.first(slice.size), at(slice));
  return slice;
}

Slice Draft::add_room(std::size_t size) {
  const std::size_t offset = blob.size();
  if (size <= blob.capacity() - offset) {
    blob.resize(offset + size);
  } else {
    overflowed = true;
  }
  return since(offset);
}

Slice Draft::since(std::size_t offset) const {
  return {static_cast<std::uint32_t>(offset), static_cast<std::uint32_t>(blob.size() - offset)};
}

}  // namespace tocsin::image
