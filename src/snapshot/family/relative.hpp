// What a rank's relative does at a checkpoint, on its main thread, in the park signal's handler.
#pragma once

#include <cstddef>

#include "snapshot/image/park_stack.hpp"

namespace tocsin::snapshot::family {

// What a restored relative is given, as indices into `image::Saved::passed`.
enum RelativesDescriptor : std::size_t {
  passed_report,  // It writes a byte here, and closes it.
  // It may go on when this has a message, which it leaves for the others: an array of MovedRegion,
  // and one more byte.
  passed_gate,
  passed_moved_regions,  // The file that holds those.
  passed_ranks_channel,
};

// Shows the tracer that this process has that handler, by mapping a Doorplate (exchange.hpp).
void put_up_doorplate();

// The same, in a child that has just been forked from a process with the MPI library. `channel` is
// that library's channel to the agent, or -1 before MPI_Init.
void on_forked_from_rank(int channel);

}  // namespace tocsin::snapshot::family
