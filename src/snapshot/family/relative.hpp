// What a rank's relative does at a checkpoint, on its main thread, in the park signal's handler.
#pragma once

#include <cstddef>

#include "snapshot/image/park_stack.hpp"

namespace tocsin::snapshot::family {

// What a restored relative is given, as indices into `image::Saved::passed`.
enum RelativesDescriptor : std::size_t {
  passed_report,  // It writes a byte here, and closes it.
  passed_gate,    // It may go on when this has a byte, which it leaves for the others.
};

// Installs that handler, for one signal. The C library may want the signal for itself afterwards.
// Returns the stack for the signal, or null if there is no memory.
image::ParkStack* arm();

}  // namespace tocsin::snapshot::family
