#include "snapshot/image/block_history.hpp"

#include "snapshot/image/raw.hpp"

namespace tocsin::image {
namespace {

constinit BlockHistory history;

}  // namespace

BlockHistory BlockHistory::allocate(std::size_t count, const BlockKeys& keys) {
  void* const room = raw::mmap(nullptr, count * sizeof(Block), PROT_READ | PROT_WRITE,
                               MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) return {};
  return {{static_cast<Block*>(room), count}, keys};
}

void BlockHistory::release() const { raw::munmap(blocks.data(), blocks.size_bytes()); }

// A stray store of the program's could otherwise make a later image name the wrong bytes.
void BlockHistory::adopt() const {
  raw::mprotect(blocks.data(), blocks.size_bytes(), PROT_READ);
  history = *this;
}

const BlockHistory& block_history() { return history; }

}  // namespace tocsin::image
