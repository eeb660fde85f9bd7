#include "snapshot/image/inode_aliases.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "snapshot/image/raw.hpp"

namespace tocsin::image {

// The old memory stays mapped, since a thread may have been parked in the midst of a look-up.
void InodeAliases::reset(std::size_t count) {
  count_ = 0;
  std::ranges::fill(slots_, 0);
  if (room_.empty()) {
    room_ = first_room_;
    slots_ = first_slots_;
  }
  if (count <= room_.size()) return;
  const std::size_t size = std::bit_ceil(count);
  void* const memory =
      raw::mmap(nullptr, size * (sizeof(InodeAlias) + slots_per_alias * sizeof(Slot)),
                PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return;
  room_ = {static_cast<InodeAlias*>(memory), size};
  slots_ = {reinterpret_cast<Slot*>(room_.data() + size), slots_per_alias * size};
}

void InodeAliases::add(const InodeAlias& alias) {
  if (count_ == room_.size()) return;
  room_[count_++] = alias;
  for (const Side side : {&InodeAlias::known, &InodeAlias::real}) {
    Slot& slot = slot_of(side, alias.*side);
    if (slot == 0) slot = static_cast<Slot>(count_);
  }
}

void InodeAliases::drop_idle() {
  const std::span<const InodeAlias> before = all();
  reset(0);
  for (const InodeAlias& alias : before) {
    if (alias.known != alias.real) add(alias);
  }
}

bool InodeAliases::has_rival_of(const InodeAlias& alias) const {
  return find(&InodeAlias::known, alias.known) != nullptr ||
         find(&InodeAlias::real, alias.real) != nullptr;
}

Inode InodeAliases::known_as(Inode real) const {
  if (const InodeAlias* own = find(&InodeAlias::real, real)) return own->known;
  // Its number may stand for another file. It then takes that file's, which may do so in its turn.
  Inode known = real;
  for (std::size_t step = 0; step < count_; ++step) {
    const InodeAlias* rival = find(&InodeAlias::known, known);
    if (rival == nullptr) break;
    known = rival->real;
  }
  return known;
}

InodeAliases::Slot& InodeAliases::slot_of(Side side, Inode inode) const {
  constexpr std::uint64_t golden_ratio = 0x9e37'79b9'7f4a'7c15;
  const std::size_t size = slots_.size() / 2;
  const std::span<Slot> table = side == &InodeAlias::known ? slots_.first(size) : slots_.last(size);
  for (std::size_t index = (inode.device * golden_ratio + inode.number) * golden_ratio >> 32;;
       ++index) {
    Slot& slot = table[index % size];
    if (slot == 0 || room_[slot - 1].*side == inode) return slot;
  }
}

const InodeAlias* InodeAliases::find(Side side, Inode inode) const {
  const Slot slot = count_ == 0 ? 0 : slot_of(side, inode);
  return slot == 0 ? nullptr : &room_[slot - 1];
}

}  // namespace tocsin::image
