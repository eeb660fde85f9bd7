#pragma once

#include <vector>

#include "snapshot/files/journal/pieces.hpp"

namespace tocsin::snapshot::files {

// A node saves each old byte once between two cuts. So if somebody edits a file between two of the
// job's writes, the second write would destroy that edit without a trace, though the job may have
// read it and acted on it, as with a steering file. This follows where one file may hold such an
// edit, so that those blocks are saved once more. Only an undo has all nodes' hashes, and can tell
// whose the bytes were (Authorship::find_overwritten).
class PossibleEdits {
 public:
  // Somebody other than this node has changed the file, which now has `size` bytes.
  void on_changed(std::uint64_t size);
  // The same, if only an edit of those `parts` is worth saving.
  void on_changed(std::uint64_t size, const Extents& parts);
  // Somebody may have, but the file's time cannot tell, as on a file server.
  void on_doubt(std::uint64_t size);
  void on_written(const Written& write);

  // No write before this offset may go unseen.
  [[nodiscard]] std::uint64_t end() const { return blocks_.empty() ? 0 : end_; }
  // Returns the blocks that a write to `range` has to save, and forgets them.
  [[nodiscard]] std::vector<Extent> take(Extent range);
  // Whether this node's latest writes account for all of `range` in `file`. Throws Error.
  [[nodiscard]] bool is_own(int file, Extent range) const;

 private:
  Extents blocks_;
  std::uint64_t end_ = 0;
  unsigned large_change_count_ = 0;
  std::vector<Written> latest_;  // Oldest first, and only near the file's start.
};

}  // namespace tocsin::snapshot::files
