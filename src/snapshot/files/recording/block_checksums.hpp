// The checksums of all of an output's bytes, one for each block of 1 MiB. A checkpoint reads only
// the blocks that its host has changed since the last, and a resume merges what all hosts have
// noted:
//
//   block         0    1    2
//   host A       v1   v1
//   host B            v2   v2     block 1 has to match the checksum of B, which is the newer
//
// Two hosts may note one block at the same checkpoint, and only the later sees both their writes.
// So either checksum will do then. See journal/output-checksums.md.
#pragma once

#include "snapshot/files/extents.hpp"
#include "snapshot/files/undo/preview.hpp"

namespace tocsin::snapshot::files {

// Members throw Error.
class BlockChecksums {
 public:
  static constexpr std::uint64_t block_size = 1 << 20;

  enum class Verdict : std::uint8_t {
    same,
    different,
    unknown,  // A block that no host has noted is not all zeros.
    unreadable,
  };

  // Reads each block of `file` that has any of the `changed` bytes. If other clients of a file
  // server may write to the file, only the bytes in `cached` are taken from this host's cache.
  void update(int file, std::uint64_t size, const Extents& changed, const Extents& cached,
              std::uint64_t version);
  // The file has been empty since the last checkpoint, so all hosts' older checksums are void.
  void clear(std::uint64_t version) { runs_ = {{{0, UINT64_MAX}, version}}; }

  [[nodiscard]] bool is_empty() const { return runs_.empty(); }
  [[nodiscard]] static BlockChecksums merge(const std::vector<const BlockChecksums*>& parts);
  // With the first `size` bytes of `file`.
  [[nodiscard]] Verdict compare(const Preview& file, std::uint64_t size) const;

  static auto fields(auto& self) { return std::tie(self.runs_); }

 private:
  // One block with data, or any number of blocks of zeros.
  struct Run {
    Extent blocks;
    std::uint64_t version = 0;
    std::uint64_t checksum = 0;  // Zero for zeros.

    friend bool operator==(const Run&, const Run&) = default;
    static auto fields(auto& self) { return std::tie(self.blocks, self.version, self.checksum); }
  };

  void drop_superseded();

  std::vector<Run> runs_;
};

}  // namespace tocsin::snapshot::files
