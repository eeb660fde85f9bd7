// Where the processes of one node have written one file. Ranks that fill a file together write into
// holes between each other's parts, and such a write displaces nothing (files/journal/pieces.hpp).
// A rank cannot always read the file to see that, so it asks this list, which is in memory that all
// ranks share with their tracer. The list forgets its lowest ranges when it is full.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "snapshot/image/range.hpp"

namespace tocsin::image {

class WrittenRanges {
 public:
  enum class Found { hole, written, unknown };

  // Nothing is known of the bytes before `end`.
  explicit WrittenRanges(std::uint64_t end) : floor_(end) {}

  // Returns what `added` has been until now.
  Found add(Range added) {
    // The lock's holder may have been stopped or killed, so nobody waits long for it.
    for (int tries = 1; is_locked_.exchange(true); ++tries) {
      if (tries == 1000) {
        raise_floor(added.end);
        return Found::unknown;
      }
      __builtin_ia32_pause();
    }
    Found found = added.start >= floor_ ? Found::hole : Found::unknown;
    Range merged = added;
    Range* end = ranges_.data() + std::min(count_, ranges_.size() - 1);
    end = std::remove_if(ranges_.data(), end, [&](const Range& each) {
      if (each.end < added.start || added.end < each.start) return false;
      if (each.overlaps(added)) found = Found::written;
      merged = {std::min(merged.start, each.start), std::max(merged.end, each.end)};
      return true;
    });
    *end++ = merged;
    if (end == ranges_.data() + ranges_.size()) {
      Range& lowest = *std::ranges::min_element(ranges_, {}, &Range::end);
      raise_floor(lowest.end);
      lowest = *--end;
    }
    count_ = end - ranges_.data();
    is_locked_ = false;
    return found;
  }

 private:
  void raise_floor(std::uint64_t end) {
    for (std::uint64_t old = floor_; old < end && !floor_.compare_exchange_weak(old, end);)
      continue;
  }

  std::atomic<bool> is_locked_ = false;
  std::atomic<std::uint64_t> floor_;
  std::size_t count_ = 0;
  std::array<Range, 510> ranges_;  // In no order. None touches another.
};

// Each file that has grants takes one.
using WrittenTable = std::array<WrittenRanges, 512>;

}  // namespace tocsin::image
