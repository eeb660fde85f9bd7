// Writes the steps of a script that put an image's mappings and pages in place.
#pragma once

#include <functional>
#include <span>

#include "base/descriptor.hpp"
#include "snapshot/image/description.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/loaded_regions.hpp"
#include "snapshot/image/script.hpp"

namespace tocsin::image {

struct MemorySources {
  int image_file = -1;
  // A descriptor for each of the image's. For -1, the steps open the file, as `free_number`,
  // or map anonymous memory if it has no name.
  std::span<const int> mapped_files;
  int free_number = -1;
  bool keeps_vdso = false;  // The kernel's own pages go where the saved ones were.
  const LoadedRegions* staged = nullptr;
  int unpacked_file = -1;  // From `unpack_unstaged`. The steps empty it as they go.
  int node_memory = -1;    // As in Source.
};

inline constexpr int populate_write = 23;  // MADV_POPULATE_WRITE, which Linux 5.14 added.

// Keeps huge pages from filling the holes between `runs`, which are about to be written at that
// distance from their addresses. `call` makes a system call, now or as a step.
void keep_holes(std::span<const Range> runs, std::uint64_t distance,
                const std::function<void(long, const Script::Arguments&)>& call);

// Unpacks the packed regions that are not `staged` into a file in memory, for the steps to read.
// Throws Error.
[[nodiscard]] Descriptor unpack_unstaged(const Description& image, Source source,
                                         const LoadedRegions& staged);

// Maps, with no access, a range that is free both in this process and in the images. Throws Error.
[[nodiscard]] Range reserve_common_gap(std::span<const Description> images, std::uint64_t size);

// The steps that map one region as private memory, ready for `runs` to be read into it.
void add_mapping_steps(Script& script, const Description& image, Region region,
                       std::span<const Range> runs);

// By the time that these steps run, the address space must be empty but for the staged memory.
void add_memory_steps(Script& script, const Description& image, const MemorySources& sources);

// An upper bound on the room that those steps take in the script's area.
[[nodiscard]] std::uint64_t size_of_memory_steps(const Description& image);

}  // namespace tocsin::image
