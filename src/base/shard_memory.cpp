#include "base/shard_memory.hpp"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "base/non_temporal.hpp"
#include "base/stream_input.hpp"

namespace tocsin {
namespace {

constexpr long collapse = 25;  // MADV_COLLAPSE. It works whatever `shmem_enabled` is set to.
constexpr std::uint64_t window_size = 64 << 20;
// A smaller copy would not push much out of the caches.
constexpr std::size_t streaming_size_min = 256 << 10;

void unmap(std::span<std::byte> bytes) { ::syscall(SYS_munmap, bytes.data(), bytes.size()); }

// Maps at a multiple of the huge page size, where the kernel can map huge pages whole. Empty if
// that fails.
std::span<std::byte> map_aligned(long file, std::uint64_t offset, std::uint64_t size,
                                 long more_flags) {
  constexpr std::uint64_t page_size = 4096;
  const long reserved = ::syscall(SYS_mmap, 0L, size + huge_page_size, long{PROT_NONE},
                                  long{MAP_PRIVATE | MAP_ANONYMOUS}, -1L, 0L);
  if (reserved == -1) return {};
  const std::span whole(reinterpret_cast<std::byte*>(reserved), size + huge_page_size);
  const std::size_t skipped = -static_cast<std::uint64_t>(reserved) % huge_page_size;
  if (::syscall(SYS_mmap, &whole[skipped], size, long{PROT_READ | PROT_WRITE},
                MAP_SHARED | MAP_FIXED | more_flags, file, offset) == -1) {
    unmap(whole);
    return {};
  }
  unmap(whole.first(skipped));
  unmap(whole.subspan(std::min(skipped + size + -size % page_size, whole.size())));
  return whole.subspan(skipped, size);
}

}  // namespace

void stream_bytes(ByteView from, std::byte* to) {
  if (from.size() < streaming_size_min) return copy_bytes(from, to);
  copy_non_temporal(from, to);
  fence_non_temporal();
}

bool can_have_huge_shards() { return ::syscall(SYS_madvise, 0L, 0L, collapse) == 0; }

void allocate_huge_pages(int file, std::uint64_t offset, std::uint64_t size) {
  size -= size % huge_page_size;
  if (size == 0 || !can_have_huge_shards()) return;
  // The kernel collapses a range only if some page of it exists.
  for (std::uint64_t end = offset + huge_page_size; end <= offset + size; end += huge_page_size) {
    if (::syscall(SYS_fallocate, file, 0, end - 1, 1L) != 0) return;
  }
  const std::span window = map_aligned(file, offset, size, 0);
  ::syscall(SYS_madvise, window.data(), window.size(), collapse);
  unmap(window);
}

// Not by fstat: a restored process diverts that, which may map a stack in the midst of its save.
MappedOutput::MappedOutput(int file)
    : file_(file), file_size_(std::max(::syscall(SYS_lseek, file, 0L, SEEK_END), 0L)) {}

MappedOutput::~MappedOutput() {
  fence_non_temporal();
  unmap(window_);
}

std::size_t MappedOutput::write(std::uint64_t offset, ByteView bytes) {
  std::uint64_t next = offset;
  while (!bytes.empty() && next < file_size_) {
    if (next - window_offset_ >= window_.size()) {
      unmap(window_);
      window_offset_ = next - next % huge_page_size;
      window_ = map_aligned(file_, window_offset_,
                            std::min(window_size, file_size_ - window_offset_), MAP_POPULATE);
      if (window_.empty()) file_size_ = 0;
      continue;
    }
    const std::span room = window_.subspan(next - window_offset_);
    const ByteView piece = take_front(bytes, room.size());
    copy_non_temporal(piece, room.data());
    next += piece.size();
  }
  return next - offset;
}

}  // namespace tocsin
