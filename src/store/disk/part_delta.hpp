// Reads the parts (part_format.hpp) of which release 0.3.0 wrote only the changed blocks.
//
// The unchanged ones are in a second file of the flush's folder, the base. The part's file is then
// a delta:
//
//   format (8 bytes), size of the map (8), checksum of the map (8), map, changed blocks
//
// The map lists the extents of the two files that make up the part. See journal/delta-flushes.md.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <tuple>
#include <vector>

#include "base/wire.hpp"

namespace tocsin::store {

enum class PartFile : std::uint8_t { part, base };

struct PartExtent {
  bool is_in_base = false;
  std::uint64_t offset = 0;  // In the base, or among the changed blocks.
  std::uint64_t size = 0;

  static auto fields(auto& self) { return std::tie(self.is_in_base, self.offset, self.size); }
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
