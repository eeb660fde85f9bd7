#include "snapshot/family/forked_library.hpp"

#include <sys/mman.h>

#include <algorithm>

#include "base/library_descriptor.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/shared_memory.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::snapshot::family {

using image::is_library_memory;

void ForkedLibrary::close_descriptors(int channel) {
  const image::raw::File null(image::raw::open("/dev/null", O_RDWR | O_CLOEXEC));
  image::NumberReader numbers("/proc/self/fd");
  std::array<char, PATH_MAX> buffer;
  while (const auto number = numbers.next()) {
    if (*number == channel) continue;
    const image::ShortText link("/proc/self/fd/{}", *number);
    if (is_library_descriptor(*number) || is_library_memory(image::read_link(link.c_str(), buffer)))
      image::raw::call<SYS_dup3>(null.get(), *number, O_CLOEXEC);
  }
}

image::MaybeObstacle ForkedLibrary::find_mappings() {
  ranges_.clear();
  sources_.clear();
  image::LineReader lines("/proc/self/maps");
  while (const auto line = lines.next()) {
    const image::MapsLine mapping = image::parse_maps_line(*line);
    if (!is_library_memory(mapping.name)) continue;
    if (ranges_.size() == ranges_.capacity()) return image::passing("has too many MPI windows");
    ranges_.push_back(mapping.region.range);
    sources_.push_back(
        {mapping.inode.number, mapping.region.file_offset, mapping.region.protection});
  }
  if (lines.failed()) return image::cannot("read /proc/self/maps");
  return std::nullopt;
}

void ForkedLibrary::map_again(std::span<const MovedRegion> regions, int file) const {
  for (const auto& [range, inode, offset, restored_offset] : regions) {
    for (std::size_t index = 0; index < ranges_.size(); ++index) {
      // The kernel merges regions that are neighbours both in memory and in their file, and splits
      // one of which a part has been advised or protected.
      const image::Range own = ranges_[index];
      const Source& source = sources_[index];
      if (!own.overlaps(range) || source.inode != inode ||
          source.offset - own.start != offset - range.start)
        continue;
      const image::Range piece{std::max(own.start, range.start), std::min(own.end, range.end)};
      image::require_success(image::system_call(SYS_mmap, piece.start, piece.size(),
                                                source.protection, MAP_SHARED | MAP_FIXED, file,
                                                restored_offset + (piece.start - range.start)),
                             "share its rank's memory again");
    }
  }
}

}  // namespace tocsin::snapshot::family
