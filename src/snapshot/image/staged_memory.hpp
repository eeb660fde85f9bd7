// Unpacks an image's blocks before the restore begins, and checks the image's files in the same
// pass. Each block is hashed while it is in the core's cache, so the check adds no traffic to
// memory. See journal/rollback-speed.md.
#pragma once

#include <optional>
#include <vector>

#include "snapshot/image/description.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/loaded_regions.hpp"

namespace tocsin::image {

class StagedMemory : public LoadedRegions {
 public:
  StagedMemory() = default;  // With no regions, so that `load` only checks.
  // Maps the packed regions. If there is no room, it leaves them for the restore to read.
  explicit StagedMemory(Description image);

  // Returns false if a file is damaged. Files that have no digest are read only as far as needed.
  [[nodiscard]] bool load(Source source, const Digest& of_image = {},
                          const Digest& of_still = {}) const;

 private:
  // From its address to its place. Empty if its region is not staged.
  [[nodiscard]] std::optional<std::uint64_t> distance_of(const Block& block) const;

  Description image_;
};

}  // namespace tocsin::image
