// What one node of one job has printed, kept in the checkpoint folder so that a later mpiexec can
// print it again (launch/replay.hpp). The file is a series of pieces, each a header and its text.
#pragma once

#include <cstdint>
#include <string_view>

namespace tocsin::agent {

// The name goes on with NODE-of-COUNT.JOB.
inline constexpr std::string_view transcript_prefix = ".tocsin-printed.";

struct PieceHeader {
  std::int64_t time_ns = 0;  // By the wall clock, which orders the pieces of different nodes.
  std::int32_t stream = 0;   // STDOUT_FILENO or STDERR_FILENO.
  std::uint32_t size = 0;
};

}  // namespace tocsin::agent
