#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <tuple>
#include <vector>

namespace tocsin::snapshot::files {

struct Extent {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  friend bool operator==(const Extent&, const Extent&) = default;
  static auto fields(auto& self) { return std::tie(self.begin, self.end); }
};

[[nodiscard]] inline std::uint64_t size_of(const std::vector<Extent>& extents) {
  std::uint64_t size = 0;
  for (const auto [begin, end] : extents) size += end - begin;
  return size;
}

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

  // The first run of offsets in the set at or after `offset`. It is empty if there is none.
  [[nodiscard]] Extent first_from(std::uint64_t offset) const {
    const auto held = begin_by_end_.upper_bound(offset);
    if (held == begin_by_end_.end()) return {UINT64_MAX, UINT64_MAX};
    return {std::max(held->second, offset), held->first};
  }

  // The parts of `range` that are in the set, in ascending order.
  [[nodiscard]] std::vector<Extent> within(Extent range) const {
    std::vector<Extent> parts;
    for (Extent run = first_from(range.begin); run.begin < range.end; run = first_from(run.end))
      parts.push_back({run.begin, std::min(run.end, range.end)});
    return parts;
  }

  // One more than the greatest offset. Zero if there is none.
  [[nodiscard]] std::uint64_t end() const { return empty() ? 0 : begin_by_end_.rbegin()->first; }

  void remove(Extent removed) {
    if (removed.begin >= removed.end) return;
    add(removed);
    const auto [end, begin] = *begin_by_end_.lower_bound(removed.end);
    begin_by_end_.erase(end);
    add({begin, removed.begin});
    add({removed.end, end});
  }

  [[nodiscard]] bool empty() const { return begin_by_end_.empty(); }

  // In ascending order.
  [[nodiscard]] std::vector<Extent> runs() const {
    std::vector<Extent> all;
    all.reserve(begin_by_end_.size());
    for (const auto& [end, begin] : begin_by_end_) all.push_back({begin, end});
    return all;
  }

 private:
  std::map<std::uint64_t, std::uint64_t> begin_by_end_;
};

}  // namespace tocsin::snapshot::files
