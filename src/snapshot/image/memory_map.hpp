// Parses /proc/self/maps and /proc/self/smaps.
#pragma once

#include <string_view>

#include "snapshot/image/format.hpp"

namespace tocsin::image {

struct MapsLine {
  Region region;  // Without runs, or an index of its file.
  Inode inode;
  std::string_view name;  // A path, a name in brackets, or nothing. It points into the line.
};

[[nodiscard]] MapsLine parse_maps_line(std::string_view line);

// For the name of a mapping that was made with MAP_SHARED and MAP_ANONYMOUS.
[[nodiscard]] inline bool is_anonymous_shared(std::string_view name) {
  return name == "/dev/zero (deleted)" || name == "/anon_hugepage (deleted)" ||
         name.starts_with("[anon_shmem:");
}

// The flags of a Region, from what follows "VmFlags:".
[[nodiscard]] std::uint32_t parse_flags(std::string_view words);

// Whether reading that address would raise no signal.
[[nodiscard]] bool can_read(std::uint64_t address);

}  // namespace tocsin::image
