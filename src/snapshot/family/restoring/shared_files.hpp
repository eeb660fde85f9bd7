#pragma once

#include <vector>

#include "snapshot/family/manifest.hpp"
#include "snapshot/image/description.hpp"

namespace tocsin::snapshot::family {

// A descriptor that is opened before the family's processes are made.
struct OpenedFile {
  std::uint32_t member = 0;
  int number = 0;  // In that member's image.
  int descriptor = 0;
};

// Opens once what several members had open, for them to inherit. `images` has one for each member.
// The result has a descriptor for each of the manifest's shared ones, which closes on exec. Throws
// Error.
[[nodiscard]] std::vector<OpenedFile> open_shared_files(
    const Manifest& manifest, const std::vector<image::Description>& images, int shard);

}  // namespace tocsin::snapshot::family
