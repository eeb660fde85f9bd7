// What the ranks on one node of one job have printed, kept in the checkpoint folder so that mpiexec
// can deliver it whole and only once (launch/steps/transcripts.hpp). The file holds
// `transcript_magic`, and then a series of pieces, each a header and its text.
#pragma once

#include <cstdint>
#include <string_view>

namespace tocsin::agent {

// The name goes on with NODE.RANDOM.
inline constexpr std::string_view transcript_prefix = ".tocsin-printed-by.";
inline constexpr std::string_view transcript_magic = "TocsOut1";

struct PieceHeader {
  std::int64_t time_ns = 0;  // By the wall clock, which orders the pieces of different nodes.
  // The last checkpoint that the process was cut for, or else its generation's first stamp
  // (protect/stamps.hpp). A rollback to that checkpoint or an older one makes the piece void.
  std::uint64_t stamp = 0;
  std::uint64_t size = 0;
  std::uint32_t writer = 0;  // The rank, or a higher number for a spawned process.
  std::int32_t stream = 0;   // STDOUT_FILENO or STDERR_FILENO. If 0, the text is a GenerationStart.
};

// The node has let the processes of the header's generation run.
struct GenerationStart {
  std::uint64_t restored = 0;    // The stamp of their checkpoint, or 0 for the program's start.
  std::uint64_t rank_count = 0;  // On this node. The sum shows whether a transcript is missing.
};

}  // namespace tocsin::agent
