#include "store/part_delta.hpp"

#include <algorithm>
#include <ranges>

#include "base/checksum.hpp"
#include "base/error.hpp"
#include "base/stream_input.hpp"
#include "store/column.hpp"
#include "store/part_format.hpp"

namespace tocsin::store {
namespace {

constexpr FormatName delta_format{'T', 'O', 'C', 'S', 'I', 'N', 'D', '1'};

// A base must spare each flush at least this part of its bytes, and at least so many.
constexpr std::uint64_t gain_divisor = 8;
constexpr std::uint64_t gain_min = 8 << 20;

}  // namespace

PartBlocks::PartBlocks(const std::vector<ByteView>& pieces,
                       const std::function<void()>& on_progress) {
  for (ByteView rest : pieces) {
    size_ += rest.size();
    while (!rest.empty()) {
      const ByteView bytes = take_front(rest, block_size);
      blocks_.push_back({bytes, wide_checksum(bytes)});
    }
    on_progress();
  }
}

BlockSet PartBlocks::checksums() const {
  BlockSet all;
  for (const Block& block : blocks_) all.insert(block.checksum);
  return all;
}

bool PartBlocks::suits(const BlockOffsets& base, const BlockSet& previous) const {
  const auto is_in_base = [&](WideChecksum block) { return base.contains(block); };
  const auto is_missed = [&](WideChecksum block) {
    return !base.contains(block) && previous.contains(block);
  };
  return size_of(is_in_base) >= gain_min && size_of(is_missed) < size_ / gain_divisor &&
         2 * std::ranges::count_if(checksums(), is_in_base) > std::ssize(base);
}

PartBlocks::File PartBlocks::make_base(const BlockSet& previous) const {
  const std::uint64_t unchanged =
      size_of([&](WideChecksum block) { return previous.contains(block); });
  return unchanged >= std::max(gain_min, size_ / gain_divisor) ? select(previous) : File{};
}

std::vector<ByteView> PartBlocks::make_delta(const BlockOffsets& base, Bytes& head) const {
  std::vector<ByteView> pieces(1);
  std::vector<PartExtent> map;
  std::uint64_t changed = 0;
  for (const Block& block : blocks_) {
    const auto found = base.find(block.checksum);
    const bool is_in_base = found != base.end();
    const std::uint64_t offset = is_in_base ? found->second : changed;
    if (map.empty() || map.back().is_in_base != is_in_base ||
        map.back().offset + map.back().size != offset) {
      map.push_back({is_in_base, offset});
    }
    map.back().size += block.bytes.size();
    if (is_in_base) continue;
    pieces.push_back(block.bytes);
    changed += block.bytes.size();
  }
  head = encode_index(delta_format, wire::encode(map));
  pieces.front() = head;
  return pieces;
}

PartBlocks::File PartBlocks::select(const BlockSet& wanted) const {
  File file;
  std::uint64_t offset = 0;
  for (const Block& block : blocks_) {
    if (!wanted.contains(block.checksum)) continue;
    file.pieces.push_back(block.bytes);
    file.offsets.emplace(block.checksum, offset);
    offset += block.bytes.size();
  }
  return file;
}

std::uint64_t PartBlocks::size_of(const std::function<bool(WideChecksum)>& counts) const {
  std::uint64_t size = 0;
  for (const Block& block : blocks_) size += counts(block.checksum) ? block.bytes.size() : 0;
  return size;
}

void DeltaReader::read_at(std::uint64_t offset, std::span<std::byte> bytes) {
  if (extents_.empty()) read_map();
  while (!bytes.empty()) {
    const auto end = std::ranges::upper_bound(ends_, offset);
    if (end == ends_.end()) throw Error("it is truncated");
    const PartExtent& extent = extents_[end - ends_.begin()];
    const std::uint64_t start = extent.offset + extent.size - (*end - offset);
    const std::span step = bytes.first(std::min(bytes.size(), *end - offset));
    extent.is_in_base ? read_file_(PartFile::base, start, step)
                      : read_file_(PartFile::part, blocks_offset_ + start, step);
    offset += step.size();
    bytes = bytes.subspan(step.size());
  }
}

void DeltaReader::read_map() {
  const auto read_part = std::bind_front(read_file_, PartFile::part);
  FormatName format{};
  read_part(0, std::as_writable_bytes(std::span(format)));
  std::optional map = std::vector{PartExtent{.size = INT64_MAX}};
  if (format == delta_format) {
    const Bytes encoded = read_index(read_part);
    map = wire::decode<std::vector<PartExtent>>(encoded);
    if (!map) throw Error("its index is damaged");
    blocks_offset_ = index_offset + encoded.size();
  }
  std::vector<std::uint64_t> ends;
  std::uint64_t end = 0;
  for (const PartExtent& extent : *map) {
    if (extent.size > INT64_MAX - end) throw Error("its index is damaged");
    ends.push_back(end += extent.size);
  }
  extents_ = std::move(*map);
  ends_ = std::move(ends);
}

}  // namespace tocsin::store
