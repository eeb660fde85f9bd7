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

namespace tocsin::image {

struct WriteLane {
  static constexpr std::uint32_t current_format = 1;  // An undo reads the lanes of a lost node.
  static constexpr std::uint64_t block_size = 4096;
  // A covered write to a pipe is a `pwritev2` with RWF_NOWAIT, and with the mark
  // (base/unwatched.hpp) in its fifth argument, which the kernel ignores.
  static constexpr std::uint32_t pipe_flags = 0x8;

  struct Grant {
    std::atomic<bool> is_valid;
    // The file is new, and the grant holds only while nobody else changes it. So the tracer sees
    // each such change before the next write, as it would if all writes stopped.
    bool is_for_sole_writer;
    int descriptor;
    std::uint64_t device;
    std::uint64_t inode;
    std::int64_t born_ns;
    std::uint64_t covered_from;

    // The rank sets these.
    bool is_inexact;  // A write has failed, or has not landed where its note says.
    // The file's time cannot show that nobody else has changed it. Then a write into its first
    // `written_blocks` has to stop, for the tracer to look (files/recording/possible_edits.hpp).
    bool may_hide_edit;
    std::uint32_t written_blocks;
    struct statx left;  // The file after the last write. Its mask is zero until then.

    void note_written(std::uint64_t end) {
      written_blocks = static_cast<std::uint32_t>(std::clamp<std::uint64_t>(
          (end + block_size - 1) / block_size, written_blocks, UINT32_MAX));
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
    std::uint16_t grant;     // Its index.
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
  std::uint32_t size = 0;             // Of the write that the rank is about to make.
  std::uint64_t offset = UINT64_MAX;  // Of that write, unless it appends.
  Trouble trouble = Trouble::none;

  // The answer: the lane that has the grant, or would have it. The path is empty if there is none.
  std::array<char, 48> lane_path{};
  std::uint64_t lane_inode = 0;
  std::uint64_t lane_number = 0;  // No two lanes of one tracer have the same.
};

}  // namespace tocsin::image
