#pragma once

#include <optional>

#include "snapshot/files/extents.hpp"

namespace tocsin::snapshot::files {

// Where one node may have changed one file between two cuts.
struct ChangedRanges {
  std::uint64_t first_size = UINT64_MAX;  // Of the file, before the node's first change.
  Extents overwritten;                    // Covers all of the node's changes below that size.
  // Only on a file server: the bytes that the node's calls have written. Empty if it may have
  // written others too, as through a mapping.
  std::optional<Extents> written;
};

}  // namespace tocsin::snapshot::files
