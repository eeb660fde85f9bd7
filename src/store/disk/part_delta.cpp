#include "store/disk/part_delta.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "store/disk/part_format.hpp"

namespace tocsin::store {
namespace {

constexpr FormatName delta_format{'T', 'O', 'C', 'S', 'I', 'N', 'D', '1'};

}  // namespace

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
