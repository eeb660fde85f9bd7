// A shard's checksum is that of the checksums of its units, in order. So each unit can be hashed by
// whoever has it in the cache, in any order, and only once. See journal/one-pass.md.
#pragma once

#include <cstdint>
#include <optional>

#include "base/checksum.hpp"
#include "base/copy_bytes.hpp"

namespace tocsin {

inline constexpr std::size_t checksum_unit = 64 << 10;  // A shard's last unit may be shorter.

// It is never 0.
[[nodiscard]] inline std::uint64_t unit_checksum(ByteView unit) { return checksum(unit) | 1; }

// Hashes the units of bytes that arrive in pieces of any size. It does not allocate.
class UnitHasher {
 public:
  // Takes bytes from the front of `piece`. If they complete a unit, it returns its checksum.
  [[nodiscard]] std::optional<std::uint64_t> take_from(ByteView& piece);
  // Returns the checksum of the unit that has been begun, if any, and starts the next.
  [[nodiscard]] std::optional<std::uint64_t> finish();

 private:
  alignas(64) std::byte state_[576]{};  // xxHash's, whose header is too large to include here.
  std::size_t size_ = 0;
};

// The checksum of a shard that is read from front to back.
class RunningShardChecksum {
 public:
  void add(ByteView piece) {
    while (!piece.empty()) note(units_.take_from(piece));
  }
  [[nodiscard]] std::uint64_t finish() {
    note(units_.finish());
    return whole_.finish();
  }

 private:
  void note(std::optional<std::uint64_t> sum) {
    if (sum) whole_.add(bytes_of(*sum));
  }

  UnitHasher units_;
  RunningChecksum whole_;
};

// Releases before 0.4 stored the plain `checksum` of a shard's bytes, so that counts too.
[[nodiscard]] inline bool has_shard_checksum(ByteView shard, std::uint64_t expected) {
  RunningShardChecksum sum;
  sum.add(shard);
  return sum.finish() == expected || checksum(shard) == expected;
}

// The last bytes of an image or a still segment whose writer has hashed some of its units. Their
// checksums come just before this.
struct UnitTable {
  std::uint64_t first_unit = 0;
  std::uint64_t unit_count = 0;
  std::uint64_t own_checksum = 0;

  [[nodiscard]] std::uint64_t compute_own_checksum(std::span<const std::uint64_t> sums) const {
    return checksum(bytes_of(std::array{first_unit, checksum(std::as_bytes(sums))}));
  }
};

}  // namespace tocsin
