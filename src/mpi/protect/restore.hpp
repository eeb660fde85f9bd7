#pragma once

#include <cstddef>

namespace tocsin::mpi {

// What a restored process is given, as indices into `image::Saved::passed`.
enum PassedDescriptor : std::size_t {
  passed_channel,
  passed_checkpoint_channel,
  passed_regions,
  passed_count
};

// If the agent has started this process to take the place of a saved one, waits for that image and
// becomes it. The library does this as it is loaded, before the program can read files that have
// yet to be rolled back. MPI_Init does it if the executable was not recognised then.
void restore_if_asked();

}  // namespace tocsin::mpi
