#pragma once

#include "snapshot/files/recording/target.hpp"

namespace tocsin::snapshot::files {

enum class Keeping : std::uint8_t {
  copy,
  link,            // A process that has the file open must not count it (tracer/link_counts.hpp).
  unnoticed_link,  // None has it open.
};

// For a regular file that is about to lose its last name. A link in the journal is the cheapest way
// to keep it, but no other node can hide that link from its processes. This says whether to save
// the file's bytes instead. `is_locked` means that this node has locked it. Throws Error.
[[nodiscard]] Keeping how_to_keep_removed(const Target& target, bool is_locked);

}  // namespace tocsin::snapshot::files
