// Regions of an image that have been loaded before its restore begins. They wait at spare
// addresses, and the restore moves them into place by mremap(2), which copies no page.
#pragma once

#include <sys/mman.h>

#include <map>
#include <optional>

#include "base/shard_memory.hpp"
#include "snapshot/image/format.hpp"

namespace tocsin::image {

class LoadedRegions {
 public:
  LoadedRegions() = default;
  LoadedRegions(const LoadedRegions&) = delete;
  ~LoadedRegions() {
    if (area_.size() > 0) ::munmap(area_.pointer(), area_.size());
  }

  // Holds all of the regions, with gaps between them.
  [[nodiscard]] Range area() const { return area_; }
  // Where the region waits. Empty if it has not been loaded.
  [[nodiscard]] std::optional<std::uint64_t> place_of(const Region& region) const {
    const auto found = places_.find(region.range.start);
    return found != places_.end() ? std::optional(found->second) : std::nullopt;
  }

 protected:
  // At most a huge page beyond `end`. A huge page moves whole only between addresses that are
  // equally far from a boundary. The gap of a page keeps the kernel from merging two regions.
  [[nodiscard]] static Range place_after(std::uint64_t end, Range wanted) {
    const std::uint64_t place = end + page_size + (wanted.start - end - page_size) % huge_page_size;
    return {place, place + wanted.size()};
  }

  Range area_;
  std::map<std::uint64_t, std::uint64_t> places_;  // By the address that the region is to have.
};

}  // namespace tocsin::image
