#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <vector>

namespace tocsin::snapshot::files {

struct Extent {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  friend bool operator==(const Extent&, const Extent&) = default;
};

// A set of offsets in a file.
class Extents {
 public:
  // Returns the parts of `added` that were not in the set.
  std::vector<Extent> add(Extent added) {
    std::vector<Extent> parts;
    if (added.begin >= added.end) return parts;
    Extent merged = added;
    std::uint64_t next = added.begin;
    for (auto held = begin_by_end_.lower_bound(added.begin);
         held != begin_by_end_.end() && held->second <= added.end;
         held = begin_by_end_.erase(held)) {
      const auto [end, begin] = *held;
      if (next < begin) parts.push_back({next, begin});
      next = std::max(next, end);
      merged = {std::min(merged.begin, begin), std::max(merged.end, end)};
    }
    if (next < added.end) parts.push_back({next, added.end});
    begin_by_end_[merged.end] = merged.begin;
    return parts;
  }

  [[nodiscard]] bool contains(Extent extent) const {
    const auto held = begin_by_end_.lower_bound(extent.end);
    return extent.begin >= extent.end ||
           (held != begin_by_end_.end() && held->second <= extent.begin);
  }

  // How many offsets in a row the set has just before `offset`.
  [[nodiscard]] std::uint64_t run_before(std::uint64_t offset) const {
    const auto held = begin_by_end_.lower_bound(offset);
    return held != begin_by_end_.end() && held->second < offset ? offset - held->second : 0;
  }

 private:
  std::map<std::uint64_t, std::uint64_t> begin_by_end_;
};

}  // namespace tocsin::snapshot::files
