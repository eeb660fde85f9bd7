// Proves which bytes of a file are the job's, from the hashes of what the job has written.
//
// A write is cut into *pieces* at the file's 4 KiB boundaries, and each piece has a hash. The bytes
// of a piece that still has its hash are the job's. A write of 5,000 bytes at offset 4,000 has the
// pieces [4000, 4096), [4096, 8192) and [8192, 9000).
//
// A later write over a part of a piece would spoil that proof for the rest of it. So a write that
// covers only a part of a block also records the bytes that it *displaces* there:
//
//   write 1   "step 00 took 31 ms"   at 0
//   write 2        "07"              at 5, displacing "00"
//
// Write 2 matches the file. With "00" put back, in memory, so does write 1. This needs nothing of
// the first writer, so it works across nodes and across checkpoints.
#pragma once

#include <bitset>
#include <functional>
#include <span>

#include "snapshot/files/extents.hpp"
#include "snapshot/files/journal/records.hpp"

namespace tocsin::snapshot::files {

inline constexpr std::uint64_t piece_size_max = 4096;
// Up to this size, all of a file is checked for edits. See recording/possible_edits.hpp.
inline constexpr std::uint64_t small_file_size_max = 16 * piece_size_max;

// Fills `out` with a write's bytes from `from` on, and returns how many there are.
using ReadBytes = std::function<std::size_t(std::uint64_t from, std::span<std::byte> out)>;

// Reads those of `file` from `offset` on. It throws Error.
[[nodiscard]] ReadBytes bytes_of_file(int file, std::uint64_t offset = 0);

// The records for `write`, of which only the hashes are missing. A long one takes several. They
// end where `read` does.
[[nodiscard]] std::vector<Written> hash_pieces(const Written& write, const ReadBytes& read);

// Whether `write` can displace bytes that another piece needs, in a file of `size` bytes.
[[nodiscard]] bool may_displace(const Written& write, std::uint64_t size);
// Fills those in. `read` has the whole file, as it is before the write. Throws Error.
void read_displaced(Written& write, const ReadBytes& read);

// What the records say about one block of a file.
struct MatchedBlock {
  using Mask = std::bitset<piece_size_max>;

  std::uint64_t offset = 0;
  ByteView bytes;  // Shorter than a block at the end of the file.
  Mask proven;
  // In a piece that does not match, but overlaps another. Two writes at once can cause that.
  Mask contested;
  // The newest piece that covers the byte does not match. If an older one has proven it, then
  // writes have raced or failed, or somebody has put the old value back.
  Mask superseded;

  // The ranges of the file, in this block, that are proven, or those that are not.
  [[nodiscard]] std::vector<Extent> runs(bool is_proven) const;
  [[nodiscard]] Mask mask_for(Extent range) const;
};

// Compares a file with the job's writes to it. Members throw Error.
class PieceMatcher {
 public:
  // The records have to outlive this object.
  PieceMatcher(int file, std::vector<const Written*> writes);

  // Visits each block that has a part of `range`, in order. Ranges have to ascend too. It may pass
  // over a hole, unless a write with hashes or `also` has a part of that.
  void match(Extent range, const std::function<void(const MatchedBlock&)>& visit,
             const Extents& also = {});
  // After that, looks for the writes that have been pushed on from their recorded offsets, and
  // takes them out of `unproven`.
  void find_moved(Extents& unproven);
  // In place of both, returns the writes that the file does not show.
  [[nodiscard]] std::vector<const Written*> find_absent();

  // Fewer records that prove the same bytes of the file as it is now, in place of `match`. Pieces
  // that do not match are dropped, unless they may have moved and `keeps_moved`.
  struct Folded {
    std::vector<Written> writes;
    bool is_whole = true;  // Every byte that the old records covered is proven.
  };
  [[nodiscard]] Folded fold(bool keeps_moved);

 private:
  struct Piece;
  struct Tally {
    std::uint64_t matches = 0;  // Of its pieces.
    bool has_proved = false;    // A byte that no other write had.
  };

  [[nodiscard]] std::vector<Piece> pieces_in(std::uint64_t block);
  void match_block(MatchedBlock& block, bool is_exhaustive);
  void for_each_block(Extent range, const std::function<void(MatchedBlock&)>& visit) const;
  // Whether the write with that index has been found, whole.
  [[nodiscard]] bool is_found(std::size_t index) const;
  [[nodiscard]] bool lies_at(const Written& write, std::uint64_t offset) const;

  int file_;
  std::vector<const Written*> writes_;  // By offset.
  Extents hashed_;                      // What those with hashes cover.
  std::vector<Tally> tallies_;          // One for each write.
  std::uint64_t unmatched_ = 0;         // Where the last block that `match` has visited ends.
  std::size_t next_ = 0;                // The first write beyond the last block.
  std::vector<std::size_t> active_;     // Those that reach into that block, newest first.
  Bytes earlier_;                       // That block, with the displaced bytes put back.
};

}  // namespace tocsin::snapshot::files
