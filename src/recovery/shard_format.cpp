#include "recovery/shard_format.hpp"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/error.hpp"
#include "base/mapping.hpp"
#include "base/shard_memory.hpp"
#include "base/stream_input.hpp"
#include "store/files.hpp"

namespace tocsin::recovery {
namespace {

constexpr std::size_t page_size = 4096;

// Comparing stops at the first difference, so a page of data costs one cache line.
bool is_zero(ByteView page) {
  static constexpr std::array<std::byte, page_size> zeros{};
  return page.size() == page_size && page[0] == std::byte{0} &&
         std::memcmp(page.data(), zeros.data(), page_size) == 0;
}

std::vector<Extent> find_extents(ByteView block) {
  std::vector<Extent> extents;
  while (!block.empty()) {
    const ByteView page = take_front(block, page_size);
    const bool is_left_out = is_zero(page);
    if (extents.empty() || (is_left_out && extents.back().stored > 0)) extents.emplace_back();
    (is_left_out ? extents.back().zeros : extents.back().stored) += page.size();
  }
  return extents;
}

// Whether a buffer of the store is in memory, and not in the spill folder.
bool is_in_memory(int file) { return ::fcntl(file, F_GET_SEALS) >= 0; }

// A page fault that waits for a stalled disk would hold the rank's address space, and with it every
// reader of its entries in /proc. But only a mapping can write beyond `ulimit -f`.
bool is_best_mapped(int file, std::uint64_t size) {
  rlimit limit{};
  return is_in_memory(file) || (::getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < size);
}

// Writes through a mapping where it can, which is faster than write(2). Only a window is mapped at
// a time, so a rank needs little address space for it, and one that has none left can still save.
class FileWriter {
 public:
  FileWriter(int file, std::uint64_t size)
      : file_(file), size_(size), maps_(is_best_mapped(file, size)) {}

  void append(ByteView bytes) {
    while (!bytes.empty() && (!rest_.empty() || map_next_window())) {
      const ByteView piece = take_front(bytes, rest_.size());
      stream_bytes(piece, rest_.data());
      rest_ = rest_.subspan(piece.size());
    }
    store::write_at(file_, offset_, bytes, "write a checkpoint");
    offset_ += bytes.size();
  }

 private:
  static constexpr std::uint64_t window_size = 64 << 20;

  [[nodiscard]] bool map_next_window() {
    if (!maps_) return false;
    window_ = {};
    window_ = Mapping::populated(file_, offset_, std::min(window_size, size_ - offset_), true);
    rest_ = window_.bytes();
    offset_ += rest_.size();
    maps_ = !rest_.empty();
    return maps_;
  }

  int file_;
  std::uint64_t size_;
  bool maps_;
  std::uint64_t offset_ = 0;
  Mapping window_;
  std::span<std::byte> rest_;
};

}  // namespace

ShardWriter::ShardWriter(const BlockMap& blocks) : blocks_(blocks) {
  for (const auto& [id, bytes] : blocks) {
    for (const Extent& extent : index_.emplace_back(IndexEntry{id, find_extents(bytes)}).extents) {
      size_ += extent.stored;
    }
  }
  encoded_index_ = wire::encode(index_);
  size_ += sizeof(std::uint64_t) + encoded_index_.size();
}

std::vector<BlockRange> ShardWriter::summary() const {
  std::vector<BlockRange> ranges;
  for (const auto& [id, extents] : index_) {
    if (ranges.empty() || ranges.back().last + 1 != id) ranges.push_back({.first = id});
    ranges.back().last = id;
  }
  return ranges;
}

void ShardWriter::write_to(int file) const {
  FileWriter writer(file, size_);
  writer.append(bytes_of(std::uint64_t{encoded_index_.size()}));
  writer.append(encoded_index_);
  for (const auto& [id, extents] : index_) {
    ByteView rest = blocks_.at(id);
    for (const auto [zeros, stored] : extents) {
      take_front(rest, zeros);
      writer.append(take_front(rest, stored));
    }
  }
}

void SavedBlock::copy_to(std::byte* target) const {
  ByteView rest = stored;
  for (const Extent& extent : extents) {
    // Reading a page that was never touched allocates nothing, where writing it would.
    for (const std::byte* end = target + extent.zeros; target < end; target += page_size) {
      if (!is_zero({target, page_size})) std::memset(target, 0, page_size);
    }
    copy_bytes(take_front(rest, extent.stored), target);
    target += extent.stored;
  }
}

std::optional<SavedBlocks> decode_shard(ByteView bytes) {
  Partial<std::uint64_t> index_size;
  if (!index_size.fill_from(bytes)) return std::nullopt;
  auto index = wire::decode<std::vector<IndexEntry>>(take_front(bytes, index_size.value));
  if (!index) return std::nullopt;

  SavedBlocks blocks;
  for (auto& [id, extents] : *index) {
    std::uint64_t size = 0;
    std::uint64_t stored = 0;
    for (const Extent& extent : extents) {
      if (extent.zeros % page_size != 0 || extent.stored > bytes.size() - stored ||
          __builtin_add_overflow(size, extent.zeros, &size) ||
          __builtin_add_overflow(size, extent.stored, &size)) {
        return std::nullopt;
      }
      stored += extent.stored;
    }
    blocks.emplace(id, SavedBlock{std::move(extents), take_front(bytes, stored), size});
  }
  return bytes.empty() ? std::optional(std::move(blocks)) : std::nullopt;
}

}  // namespace tocsin::recovery
