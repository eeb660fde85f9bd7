// Lets a flush write only the blocks of a part (part_format.hpp) that have changed.
//
// The unchanged ones are in a second file, the base, which each flush's folder holds by a hard
// link. So every folder is whole by itself, and can be copied or removed alone. The part's file is
// then a delta:
//
//   format (8 bytes), size of the map (8), checksum of the map (8), map, changed blocks
//
// The map lists the extents of the two files that make up the part. See journal/delta-flushes.md.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <vector>

#include "base/checksum.hpp"
#include "base/wire.hpp"

namespace tocsin::store {

enum class PartFile : std::uint8_t { part, base };

struct PartExtent {
  bool is_in_base = false;
  std::uint64_t offset = 0;  // In the base, or among the changed blocks.
  std::uint64_t size = 0;

  static auto fields(auto& self) { return std::tie(self.is_in_base, self.offset, self.size); }
};

// Blocks are known by their checksums.
using BlockSet = std::set<WideChecksum>;
using BlockOffsets = std::map<WideChecksum, std::uint64_t>;

// A part, cut into blocks. It refers to the bytes that it was given.
class PartBlocks {
 public:
  struct File {
    std::vector<ByteView> pieces;
    BlockOffsets offsets;
  };

  // Calls `on_progress` after each piece.
  PartBlocks(const std::vector<ByteView>& pieces, const std::function<void()>& on_progress);

  [[nodiscard]] BlockSet checksums() const;
  // Where the blocks are in the part, if that is written whole. It can then be the next base.
  [[nodiscard]] BlockOffsets offsets() const { return select(checksums()).offsets; }
  // Whether most of `base` is still in use, and it has most of what has not changed since
  // `previous`.
  [[nodiscard]] bool suits(const BlockOffsets& base, const BlockSet& previous) const;
  // A base of the blocks that have not changed. Empty if they are too few to be worth a file.
  [[nodiscard]] File make_base(const BlockSet& previous) const;
  // The pieces of the delta, the first of which is put in `head`.
  [[nodiscard]] std::vector<ByteView> make_delta(const BlockOffsets& base, Bytes& head) const;

 private:
  struct Block {
    ByteView bytes;
    WideChecksum checksum;
  };

  [[nodiscard]] File select(const BlockSet& wanted) const;
  [[nodiscard]] std::uint64_t size_of(const std::function<bool(WideChecksum)>& counts) const;

  std::vector<Block> blocks_;
  std::uint64_t size_ = 0;
};

// Reads a part, whether its file is whole or a delta.
class DeltaReader {
 public:
  // Fills the bytes from that offset of that file, or throws Error.
  using FileReader = std::function<void(PartFile, std::uint64_t offset, std::span<std::byte>)>;

  explicit DeltaReader(FileReader read_file) : read_file_(std::move(read_file)) {}

  // Throws Error.
  void read_at(std::uint64_t offset, std::span<std::byte> bytes);

 private:
  void read_map();

  FileReader read_file_;
  std::vector<PartExtent> extents_;
  std::vector<std::uint64_t> ends_;  // Of each extent, in the part.
  std::uint64_t blocks_offset_ = 0;  // Of the first changed block, in the file.
};

}  // namespace tocsin::store
