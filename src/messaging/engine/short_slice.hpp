#pragma once

namespace tocsin::messaging {

// Has the calling thread ask the scheduler for the shortest time slice. That needs no privilege and
// gains no share of the processor, but a thread that is woken may then take the core from one that
// computes, instead of waiting out its slice. Kernels before 6.12 ignore the request.
void shorten_slice();
// Gives it back the slice that it had, and may cost it the core. Free if there is nothing to undo.
void restore_slice();

}  // namespace tocsin::messaging
