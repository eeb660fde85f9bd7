#include "snapshot/image/block_history.hpp"

#include <algorithm>
#include <utility>

#include "snapshot/image/diversion.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {
namespace {

// The kernel would put a table into a hole that the program has left, and may yet map again. There
// are two places, since a save fills one table while it reads the other.
constexpr std::array places{Mailbox::address + (1UL << 34), Mailbox::address + (2UL << 34)};

constinit BlockHistory history;

}  // namespace

BlockHistory BlockHistory::allocate(std::size_t count, const BlockKeys& keys) {
  const std::uint64_t place = places[history.area().start == places[0] ? 1 : 0];
  void* const room = raw::mmap(place, count * sizeof(Block), PROT_READ | PROT_WRITE,
                               MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) return {};
  return {{static_cast<Block*>(room), count}, keys};
}

void BlockHistory::release() const { raw::munmap(blocks.data(), blocks.size_bytes()); }

// A stray store of the program's could otherwise make a later image name the wrong bytes.
void BlockHistory::adopt() const {
  raw::mprotect(blocks.data(), blocks.size_bytes(), PROT_READ);
  history = *this;
  if (std::ranges::count(places, area().start) == 0) std::exchange(history, {}).release();
}

const BlockHistory& block_history() { return history; }

}  // namespace tocsin::image
