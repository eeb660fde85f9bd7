#pragma once

#pragma GCC visibility push(hidden)
namespace tocsin::preload {

// Each function that changes a file calls this first. It returns once the process may do so, and
// leaves errno alone.
void pass_write_gate();

}  // namespace tocsin::preload
#pragma GCC visibility pop
