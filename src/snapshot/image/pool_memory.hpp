// Lets a process and its forks share again the pages that they shared when they were saved.
//
// Only fork(2) makes private pages shared. So the first process loads its memory, and then forks
// the others. Each of those reads its own image, and writes only the pages that differ from what it
// has inherited. See journal/pool-memory.md.
#pragma once

#include <span>
#include <vector>

#include "snapshot/image/description.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/loaded_regions.hpp"

namespace tocsin::image {

// Whether the two processes seem to come from one fork, and have enough memory for that to matter.
[[nodiscard]] bool may_share_pages(const Description& parent, const Description& child);

// Its functions throw Error if an image cannot be read.
class PoolMemory : public LoadedRegions {
 public:
  // All that a mapping cannot change once it is made.
  struct Origin {
    bool grows_down = false;
    std::string path;                  // Empty for anonymous memory.
    std::uint64_t offset_of_zero = 0;  // The offset in the file, less the address.
    auto operator<=>(const Origin&) const = default;
  };

  // Maps room for the large private regions of all `images`, which are in `files`. What does not
  // fit is left for each restore to read.
  PoolMemory(Source files, std::span<const Description> images);

  // Makes those regions exactly as `image` has them.
  void load(const Description& image);
  // Call it before `child` is forked. Workers may still share a page that their parent has since
  // changed or freed, so this takes each page that `child` has in common with the `next` process.
  void prepare_fork(const Description& child, const Description& next) const;

 private:
  [[nodiscard]] std::optional<std::uint64_t> place_for(const Description& image,
                                                       const Region& region) const;
  // Calls `visit(region, runs, distance)` for each region that is kept here, that far from its
  // address.
  void for_each_kept(const Description& image, const auto& visit) const;
  // Copies each page that is kept with other bytes, if `is_wanted(address, saved, kept)`.
  void take_differences(const Description& image, const auto& is_wanted) const;
  void keep_holes_of(const Description& image) const;
  void load_first(const Description& image) const;

  Source files_;
  std::map<Origin, std::map<std::uint64_t, Range>> spans_;  // Where each is kept, by its address.
  bool is_empty_ = true;
};

}  // namespace tocsin::image
