#pragma once

#include <cstdint>
#include <vector>

#include "messaging/datatypes/datatype.hpp"

namespace tocsin::io {

// Consecutive bytes of a file.
struct Extent {
  std::int64_t offset = 0;
  std::int64_t size = 0;

  [[nodiscard]] std::int64_t end() const { return offset + size; }
};

using Extents = std::vector<Extent>;

[[nodiscard]] bool is_disjoint_and_ascending(const Extents& extents);

// The bytes of a file that one rank sees: a pattern of data and holes, repeated from a displacement
// on. A position counts only the visible bytes, and an offset counts all.
class View {
 public:
  // `filetype` is laid out in the file's representation.
  View(std::int64_t displacement, const messaging::Datatype& filetype);

  // Where the `size` bytes from `position` lie, in the order of their positions.
  [[nodiscard]] Extents extents(std::int64_t position, std::int64_t size) const;
  [[nodiscard]] std::int64_t offset_of(std::int64_t position) const;
  // The first position whose offset is `offset` or more.
  [[nodiscard]] std::int64_t position_of(std::int64_t offset) const;
  // Within one pattern: whether an extent begins before the last one's start, or before its end.
  [[nodiscard]] bool goes_back() const;
  [[nodiscard]] bool overlaps() const { return !is_disjoint_and_ascending(pattern_); }

 private:
  std::int64_t displacement_;
  std::int64_t period_;               // The bytes of the file from one pattern to the next.
  Extents pattern_;                   // Offsets are from the start of the pattern.
  std::vector<std::int64_t> starts_;  // The position of each extent, and last the pattern's size.
};

}  // namespace tocsin::io
