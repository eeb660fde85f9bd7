// Collective reads and writes, by two-phase I/O (del Rosario, Bordawekar and Choudhary, 1993).
//
// When ranks access small pieces that interleave in the file, one rank of each node, its
// aggregator, does all that node's file access. In each round every aggregator takes one window of
// the file, exchanges the pieces in it with their ranks, and reads or writes it in long runs.
// Otherwise each rank accesses the file itself, as it does where many ranks want the same bytes.
//
// Unlike ROMIO, a write never reads the holes in order to write them back, so it needs no lock.
#pragma once

#include <cstdint>

#include "messaging/groups/communicator.hpp"
#include "messaging/io/access.hpp"

namespace tocsin::io {

// Those of rank 0 apply.
struct Buffering {
  std::int64_t window_size = 4 << 20;
  std::int64_t aggregators_max = INT32_MAX;  // With 0, each rank accesses the file itself.
};

// As `read` and `write`. Every rank learns of an error that an aggregator met.
[[nodiscard]] Outcome read_all(messaging::Communicator& comm, int file, Buffering buffering,
                               Extents extents, std::span<std::byte> data);
[[nodiscard]] Outcome write_all(messaging::Communicator& comm, int file, Buffering buffering,
                                Extents extents, ByteView data);

// Waits for all ranks, and gives each of them the same one of their errors, if there was any.
[[nodiscard]] Outcome share_error(messaging::Communicator& comm, int error);
// Gives every rank the size and the error of rank 0's outcome.
[[nodiscard]] Outcome broadcast_outcome(messaging::Communicator& comm, const Outcome& own);

}  // namespace tocsin::io
