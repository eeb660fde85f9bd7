#include "snapshot/image/page_reader.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/packing.hpp"
#include "base/shard_memory.hpp"

namespace tocsin::image {
namespace {

constexpr std::uint64_t mapping_size_max = 32 << 20;

[[noreturn]] void throw_damaged() { throw Error("the process image is malformed (its pages)"); }

}  // namespace

// A mapping of a file on a disk would raise SIGBUS where a read fails, so only memory is mapped.
Input::Input(int file) : file_(file) {
  struct stat status {};
  if (can_have_huge_shards() && ::fcntl(file, F_GET_SEALS) >= 0 && ::fstat(file, &status) == 0 &&
      status.st_nlink == 0)
    mappable_size_ = status.st_size;
}

std::optional<ByteView> Input::read(std::uint64_t offset, std::size_t size) {
  if (size == 0) return ByteView();
  const auto is_in_window = [&] {
    return offset >= window_offset_ && offset + size <= window_offset_ + window_.size();
  };
  if (!is_in_window()) move_window(offset);
  if (!is_in_window()) return std::nullopt;
  return window_.subspan(offset - window_offset_, size);
}

// Mapping is more than twice as fast as reading, when all cores do so. It fails under `ulimit -v`.
void Input::move_window(std::uint64_t offset) {
  mapping_ = {};
  window_offset_ = offset - offset % huge_page_size;
  if (offset + huge_page_size <= mappable_size_) {
    mapping_ = Mapping::populated(
        file_, window_offset_, std::min(mapping_size_max, mappable_size_ - window_offset_), false);
  }
  window_ = mapping_.bytes();
  if (mapping_) return;

  copy_.resize(size_max);
  std::size_t size = 0;
  for (ssize_t count = 1; count > 0 && size < size_max; size += std::max<ssize_t>(count, 0))
    count = ::pread(file_, &copy_[size], size_max - size, static_cast<off_t>(offset + size));
  window_offset_ = offset;
  window_ = ByteView(copy_).first(size);
}

// A checksum shows only that a still segment is whole, and not that it is this image's.
bool unpack_block(const Description& image, const Block& block, ByteView packed,
                  std::span<std::byte> pages) {
  return unpack(packed, pages) &&
         (!block.is_still || wide_hash(pages, image.header.block_keys.seed) == block.hash);
}

ByteView PageReader::read(std::uint64_t address) {
  const auto block = std::ranges::upper_bound(image_.blocks, address, {},
                                              [](const Block& each) { return each.range.end; });
  if (block != image_.blocks.end() && block->range.contains(address)) {
    const std::span pages = std::span(unpacked_).first(block->range.size());
    if (std::exchange(unpacked_range_, block->range) != block->range) {
      Input& input = block->is_still ? still_input_ : image_input_;
      const std::optional<ByteView> packed = input.read(block->offset, block->packed_size);
      if (!packed || !unpack_block(image_, *block, *packed, pages)) throw_damaged();
    }
    return pages.subspan(address - block->range.start);
  }
  const auto run = std::ranges::upper_bound(image_.runs, address, {}, &Range::end);
  if (run == image_.runs.end() || !run->contains(address)) return {};
  const std::optional<ByteView> bytes =
      image_input_.read(image_.run_offsets[run - image_.runs.begin()] + (address - run->start),
                        first_block_of({address, run->end}).size());
  if (!bytes) throw_damaged();
  return *bytes;
}

}  // namespace tocsin::image
