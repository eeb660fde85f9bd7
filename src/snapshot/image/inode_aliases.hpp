// A table of the numbers by which a restored process knows its files (old_inodes.hpp). An undo may
// make a whole tree anew, so it has any size, and is indexed from both sides.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "snapshot/image/inode.hpp"

namespace tocsin::image {

struct InodeAlias {
  Inode known;
  Inode real;
};

// It never uses the allocator, whose lock a parked thread may hold.
class InodeAliases {
 public:
  // Empties it, and makes room for `count`. Without the memory, it keeps the room that it had.
  void reset(std::size_t count);
  // Does nothing if it is full. Of several aliases for one number, the first counts.
  void add(const InodeAlias& alias);
  // Removes those that change nothing.
  void drop_idle();

  [[nodiscard]] std::span<const InodeAlias> all() const { return room_.first(count_); }
  // Whether an alias has either of these two numbers, on the same side.
  [[nodiscard]] bool has_rival_of(const InodeAlias& alias) const;
  [[nodiscard]] Inode known_as(Inode real) const;

 private:
  // One of the aliases, counted from 1. Zero if it is vacant.
  using Slot = std::uint32_t;
  using Side = Inode InodeAlias::*;

  static constexpr std::size_t slots_per_alias = 4;
  static constexpr std::size_t first_size = 2048;

  // The one that has this number, or else the one that would get it.
  [[nodiscard]] Slot& slot_of(Side side, Inode inode) const;
  [[nodiscard]] const InodeAlias* find(Side side, Inode inode) const;

  std::span<InodeAlias> room_;
  std::span<Slot> slots_;  // A hash table for each side, at most half full.
  std::size_t count_ = 0;
  std::array<InodeAlias, first_size> first_room_{};
  std::array<Slot, slots_per_alias * first_size> first_slots_{};
};

}  // namespace tocsin::image
