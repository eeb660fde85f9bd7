#pragma once

#include <map>
#include <vector>

#include "snapshot/files/journal/pieces.hpp"

namespace tocsin::snapshot::files {

// What one node's writes since the cut have left in one file, as the hashes of their newest pieces
// (journal/pieces.hpp). It may forget a piece, whose bytes then pass for somebody else's.
class OwnBytes {
 public:
  explicit OwnBytes(std::uint64_t first_size = 0) : blank_from_(first_size) {}

  void add(const Written& write);
  [[nodiscard]] const Extents& written() const { return written_; }
  // Whether each byte of `range` has been written, or should be zero.
  [[nodiscard]] bool knows(Extent range) const;
  // Whether the known `range` is as this node has left it. `bytes` are the file's from `offset` on,
  // for all of those blocks. Pieces are split at the ends of `range`, so that a write over it
  // spares the rest of them.
  [[nodiscard]] bool confirm(Extent range, std::uint64_t offset, ByteView bytes);

 private:
  struct Piece {
    std::uint32_t begin = 0;  // In its chunk.
    std::uint32_t end = 0;
    std::uint64_t hash = 0;
  };
  struct Chunk {
    ~Chunk() { piece_count -= pieces.size(); }
    std::vector<Piece> pieces;  // In order. None overlaps another.
  };

  void put(Extent range, std::uint64_t hash, bool is_rewritten);
  void forget(Extent range);

  static inline std::size_t piece_count = 0;  // Of all files.
  std::map<std::uint64_t, Chunk> chunks_;     // By offset.
  Extents written_;
  std::uint64_t blank_from_;  // From here on, what is not `written_` is a hole.
};

}  // namespace tocsin::snapshot::files
