// Loads an image's large anonymous regions before the restore begins, and computes the checksum of
// the image's file in the same pass. Each piece is hashed while it is still in the core's cache, so
// the check adds no traffic to memory. See journal/rollback-speed.md.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "snapshot/image/description.hpp"
#include "snapshot/image/loaded_regions.hpp"

namespace tocsin::image {

class StagedMemory : public LoadedRegions {
 public:
  StagedMemory() = default;  // With no regions, so that `load` only computes the checksum.
  // Maps the regions. If there is no room, it leaves them for the restore to read.
  explicit StagedMemory(const Description& image);

  // Reads the first `size` bytes of the image's file, and returns their checksum. Empty if the file
  // cannot be read that far.
  [[nodiscard]] std::optional<std::uint64_t> load(int file, std::uint64_t size) const;

 private:
  std::map<std::uint64_t, NumaHome> targets_;  // Of their runs, by offset in the file.
};

}  // namespace tocsin::image
