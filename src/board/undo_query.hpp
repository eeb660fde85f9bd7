// Under --protect, a rollback sets a folder's time of modification back. That leaves its times as
// a rename would, so a process asks its tracer which it was.
#pragma once

#include <cstdint>

namespace tocsin::board {

// The process writes this to a descriptor that cannot exist, and the tracer answers in place.
struct UndoQuery {
  static constexpr int address = -0x7c5f;

  std::uint64_t inode = 0;
  std::int64_t changed_ns = 0;
  bool is_by_undo = false;  // Whether the last undo has left the file with that ctime.
};

}  // namespace tocsin::board
