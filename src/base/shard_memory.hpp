// Allocates and fills the memory files that hold checkpoints, at the speed of a copy.
//
// With pages of 4 KiB, the kernel's work for each page costs more than copying it, whether the file
// is mapped or written. With huge pages, mapping 512 MiB takes about a millisecond
// (journal/image-copies.md). Nothing here allocates or calls the C library's I/O functions, so it
// may run while a process's other threads are parked.
#pragma once

#include <cstdint>

#include "base/wire.hpp"

namespace tocsin {

inline constexpr std::uint64_t huge_page_size = 2 << 20;

// Whether the kernel can give a memory file huge pages on request, as Linux 6.1 can.
[[nodiscard]] bool can_have_huge_shards();

// Allocates as much as it can of this range of a memory file in huge pages, and extends the file to
// hold those. `offset` is a multiple of their size. The caller allocates whatever is left.
void allocate_huge_pages(int file, std::uint64_t offset, std::uint64_t size);

// Copies by non-temporal stores, which do not read the target first and so save a third of the
// memory traffic. memcpy uses them only above a size that depends on the processor, and may be 200
// MiB.
void stream_bytes(ByteView from, std::byte* to);

// Copies `bytes` to `offset` in `file`, and returns how many it has copied. That is fewer if the
// file is too short or cannot be mapped, as under `ulimit -v`. No mapping is left afterwards, so a
// stray store of the program's cannot reach the checkpoint.
[[nodiscard]] std::size_t copy_through_mapping(int file, std::uint64_t offset, ByteView bytes);

}  // namespace tocsin
