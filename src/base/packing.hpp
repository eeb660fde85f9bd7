// Packs blocks of a program's memory, at several times the speed of a general compressor.
//
// Most memory is arrays of numbers, and a number is mostly like the one a few words before it. So
// each 64-bit word is replaced by its difference from that one. Of each group of 32 differences,
// the zeros are dropped, and the rest keep only the bit positions that any of them uses:
//
//   words        3ff1'0010  3ff1'0014  3ff1'0014  3ff1'0015
//   differences  ...        0000'0008  0000'0000  0000'0002    doubled, to make room for a sign
//   packed       ...        10                    01           only bits 3 and 1 are in use
//
// The same bytes always pack to the same bytes, on any x86-64. Nothing here allocates, so it may
// run while a process's other threads are parked. See journal/packing.md.
#pragma once

#include <cstddef>
#include <span>

#include "base/wire.hpp"

namespace tocsin {

inline constexpr std::size_t packed_block_size_max = 64 << 10;
// A packed size is a multiple of this, so that blocks in a row begin on cache lines.
inline constexpr std::size_t packing_unit = 64;

class Packer {
 public:
  // `block` is whole pages. Returns nothing for zeros, and `block` itself if it does not get
  // shorter. Any other result lasts until the next call.
  [[nodiscard]] ByteView pack(ByteView block);

 private:
  alignas(packing_unit) std::byte packed_[packed_block_size_max + 512];
};

// Fills `block`, which has its original size. Returns false if `packed` is malformed. It reads and
// writes nothing outside the two.
[[nodiscard]] bool unpack(ByteView packed, std::span<std::byte> block);

}  // namespace tocsin
