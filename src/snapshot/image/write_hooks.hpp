#pragma once

namespace tocsin::image {

// Leads the C library's `write`, `pwrite` and `writev` to covered_writes.hpp, by a jump at the
// start of each. A definition of the same name would not do, since stdio calls them from inside the
// library. A function that cannot be patched stays as it is, and its writes stop for the tracer.
// Call it while the process has one thread.
void hook_writes();

}  // namespace tocsin::image
