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

  static auto fields(auto& self) { return std::tie(self.member, self.number, self.descriptor); }
};

// All of these descriptors close on exec.
struct FamilyFiles {
  std::vector<OpenedFile> descriptors;
  // See image/shared_memory.hpp. Here `number` is an index among the image's mapped files.
  std::vector<OpenedFile> memories;
  // See image::Relatives. Here `number` is an index among the image's regions.
  std::vector<OpenedFile> origins;

  static auto fields(auto& self) { return std::tie(self.descriptors, self.memories, self.origins); }
};

// Opens once what several members had open or mapped, for them to inherit. `images` has one for
// each member. Throws Error.
[[nodiscard]] FamilyFiles open_shared_files(const Manifest& manifest,
                                            const std::vector<image::Description>& images,
                                            int shard);

}  // namespace tocsin::snapshot::family
