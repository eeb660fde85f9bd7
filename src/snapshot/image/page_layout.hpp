// Where in an image each run of pages lies.
//
// The store codes and sends only the blocks of a shard that differ from the last version's, so an
// array that has not changed must stay at its offset. In order of address, one more page of heap
// would move every array. So runs are stored by size class, the largest first, and within a class
// by address. The start and the end of the pages are padded too, to hide small changes in the
// tables before them, and to keep the node's next shard in its place.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <span>
#include <utility>

#include "snapshot/image/range.hpp"

namespace tocsin::image {

class PageLayout {
 public:
  static constexpr std::size_t class_count = 33;
  // Class 0 has the largest runs. Those of one class differ in size by less than four times.
  [[nodiscard]] static std::size_t class_of(Range run) { return std::countl_zero(run.size()) / 2; }

  explicit PageLayout(std::span<const Range> runs) {
    for (const Range& run : runs) sizes_[class_of(run)] += run.size();
    std::exclusive_scan(sizes_.begin(), sizes_.end(), next_offsets_.begin(), std::uint64_t{0});
  }

  [[nodiscard]] bool has_class(std::size_t size_class) const { return sizes_[size_class] > 0; }
  [[nodiscard]] std::uint64_t size() const { return std::reduce(sizes_.begin(), sizes_.end()); }

  // Rounds up an offset in the file, by less than a page or a 256th of the pages' size.
  [[nodiscard]] std::uint64_t padded(std::uint64_t offset) const {
    const std::uint64_t unit = std::max<std::uint64_t>(std::bit_floor(size()) / 256, page_size);
    return (offset + unit - 1) / unit * unit;
  }

  // From the start of the pages. Call it once for each run, in order of address.
  [[nodiscard]] std::uint64_t take_offset(Range run) {
    std::uint64_t& next = next_offsets_[class_of(run)];
    return std::exchange(next, next + run.size());
  }

 private:
  std::array<std::uint64_t, class_count> sizes_{};
  std::array<std::uint64_t, class_count> next_offsets_{};
};

}  // namespace tocsin::image
