// A shard is what one process saved in one checkpoint. The store does not look inside it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/shard_checksum.hpp"
#include "base/time.hpp"
#include "base/wire.hpp"
#include "protocol/checkpoints/watermarks.hpp"
#include "store/memory/block_checksums.hpp"
#include "store/memory/buffer.hpp"
#include "store/memory/image_summary.hpp"

namespace tocsin::store {

using namespace checkpoints;

[[nodiscard]] inline Stamp time_of_day() { return wall_clock_ns(); }

struct ShardInfo {
  ShardKey key;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;  // See base/shard_checksum.hpp.
  Bytes summary;  // From the saver, for readers that must choose which shards to fetch.
  std::optional<Digest> original;  // Set if the store has compressed the shard.

  [[nodiscard]] ImageSummary image() const { return ImageSummary::from(summary); }
  // Then `original` describes a file in the checkpoint folder instead
  // (placement/folder_shards.hpp).
  [[nodiscard]] bool is_in_folder() const { return original && size == 0; }

  static auto fields(auto& self) {
    return std::tie(self.key, self.size, self.checksum, self.summary, self.original);
  }
};

class Loan;

struct Shard {
  ShardInfo info;
  BufferPointer buffer;    // Null while the shard is lent.
  BufferPointer original;  // Of a compressed shard, where it was saved or has been read.
  BlockChecksums block_checksums;
  std::shared_ptr<Loan>
      loan;  // Set while its bytes are in a parked rank (placement/lent_shards.hpp).

  [[nodiscard]] ByteView bytes() const { return buffer->bytes().first(info.size); }
  // A lent shard is verified whenever it is read instead.
  [[nodiscard]] bool is_intact() const {
    return loan || has_shard_checksum(bytes(), info.checksum);
  }
  // For a shard that has just been published: gives it its checksums. If it is lent and cannot be
  // read, it is left with no loan and no buffer.
  void hash();
  // For bytes that have just arrived: completes `block_checksums`, and returns whether all is
  // right.
  [[nodiscard]] bool check_arrival();
  // Reads whole units of its BlockChecksums. If they are gone or have changed, it ends the loan.
  [[nodiscard]] bool read_lent(std::uint64_t offset, std::span<std::byte> units) const;
};

}  // namespace tocsin::store
