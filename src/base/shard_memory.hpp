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

// Writes to a memory file through a mapping of a part of it, which is about twice as fast as
// write(2). The mapping ends with this object, so a stray store cannot reach a checkpoint.
class MappedOutput {
 public:
  explicit MappedOutput(int file);
  MappedOutput(const MappedOutput&) = delete;
  ~MappedOutput();

  // Returns how many of the bytes it has written. That is fewer if the file is too short or cannot
  // be mapped, as under `ulimit -v`.
  [[nodiscard]] std::size_t write(std::uint64_t offset, ByteView bytes);

 private:
  int file_;
  std::uint64_t file_size_;
  std::uint64_t window_offset_ = 0;
  std::span<std::byte> window_;
};

}  // namespace tocsin
