// A *lane* is memory that one rank shares with its tracer, so that a *covered* write need not stop:
// one that destroys no byte which the undo log lacks. See journal/covered-writes.md.
//
//   the tracer puts in   grants: "descriptor 5 may write this file from offset 8192 on"
//   the rank puts in     a note of each write, before it starts, by which an undo proves the bytes
//
// The rank sets `busy_with` and then reads `is_valid`. To revoke a grant, the tracer clears
// `is_valid` and then reads `busy_with`. So at least one of them sees the other.
#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "snapshot/image/query_addresses.hpp"
#include "snapshot/image/written_ranges.hpp"

namespace tocsin::image {

struct WriteLane {
  // An undo reads the lanes of a lost node. Format 1 has smaller grants, and no displaced bytes.
  static constexpr std::uint32_t current_format = 2;
  static constexpr std::uint64_t block_size = 4096;
  // A covered write to a pipe is a `pwritev2` with RWF_NOWAIT, and with the mark
  // (base/unwatched.hpp) in its fifth argument, which the kernel ignores.
  static constexpr std::uint32_t pipe_flags = 0x8;

  using SavedRanges = std::array<Range, 64>;

  // What any change of a file moves.
  struct Stamp {
    std::uint64_t size;
    std::int64_t changed_ns;

    friend bool operator==(const Stamp&, const Stamp&) = default;
  };

  struct Grant {
    std::atomic<bool> is_valid;
    // The grant holds only while the file has the `known` stamp, which takes a local disk. So the
    // tracer sees each change by somebody else between two writes, as it would if all stopped.
    bool is_for_sole_writer;
    bool is_local;      // To read the file costs no call to a server.
    bool trusts_holes;  // What this node has not written needs no reading.
    int descriptor;
    std::uint64_t device;
    std::uint64_t inode;
    std::int64_t born_ns;
    std::size_t written_index;  // Into the WrittenTable. It is beyond the end if that was full.
    std::uint64_t covered_from;
    SavedRanges saved;  // What a sole writer may write below that, such as headers.

    // The rank sets these too.
    Stamp known;
    bool is_inexact;            // A write has failed, or has not landed where its note says.
    std::uint64_t written_end;  // Of the writes under this grant.
    struct statx left;          // The file after its last write. The mask is zero until then.

    [[nodiscard]] bool covers(Range write) const {
      return write.start >= covered_from ||
             std::ranges::any_of(saved, [&](Range each) { return each.contains(write); });
    }
  };

  // A write of less than a block is followed by its bytes, padded to a multiple of 8. A longer one
  // is followed by the hash of its part of each block.
  struct Note {
    std::uint64_t inode;
    std::int64_t born_ns;
    std::int64_t time_ns;
    std::uint64_t offset;
    std::uint32_t size;
    std::uint8_t grant;  // Its index.
    // This is no write. It has the bytes that the next write displaces in its first or last block.
    std::uint8_t is_displaced;
    std::uint8_t may_move;   // As in files::Written.
    std::uint8_t has_grown;  // The write has returned, and has landed whole at the file's end.

    [[nodiscard]] bool has_bytes() const { return size < block_size; }
    [[nodiscard]] std::size_t payload_size() const {
      return 8 * (has_bytes() ? (size + 7) / 8 : (offset % block_size + size - 1) / block_size + 1);
    }
  };

  std::uint32_t format;
  std::atomic<std::uint32_t> busy_with;  // The index of the grant in use, plus one. Else zero.
  // Grants hold until this time of day. The tracer moves it on while its node is not fenced.
  std::atomic<std::int64_t> lease_end_ns;
  std::atomic<std::uint32_t> noted;     // The bytes of `notes` that are in use.
  std::atomic<std::uint32_t> returned;  // Those of them whose writes have returned.
  std::atomic<std::uint32_t> logged;    // Those that the tracer has put in the write log.
  std::array<Grant, 32> grants;
  alignas(Note) std::array<std::byte, 240 << 10> notes;
};

// The rank writes this to a descriptor that cannot exist, and the tracer answers in place. The
// tracer also empties that lane's notes.
struct GrantQuery {
  static constexpr int address = grant_query_address;

  // With these the rank asks for no grant. The tracer starts a rollback if data may have been lost.
  enum class Trouble : std::uint32_t {
    none,
    no_room,  // A covered write has found its disk full.
    torn,     // It fell short, and another process has appended before the rest was written.
  };

  int descriptor = -1;
  std::uint32_t size = 0;  // Of the write that the rank is about to make.
  Trouble trouble = Trouble::none;

  // The answer: the lane that has the grant, or would have it. Its path is empty if there is none.
  struct SharedFile {
    std::array<char, 48> path{};
    std::uint64_t inode = 0;
  };
  SharedFile lane;
  SharedFile table;               // The node's WrittenTable.
  std::uint64_t lane_number = 0;  // No two lanes of one tracer have the same.
};

}  // namespace tocsin::image
