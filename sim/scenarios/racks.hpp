#pragma once

#include <cstdint>

namespace tocsin::sim {

// A minority of the nodes falls silent, at once or one after another, in a job with a checkpoint.
// They return, or restart and join with their disks, or stay away. Throws Violation if the job
// gives up a checkpoint that waiting would have kept, or waits when it has no need to (promise 25).
void run_racks(std::uint64_t seed, bool trace = false);
// Most nodes fall silent, and some of their hosts ask to join. Throws Violation.
void run_lost_majority(std::uint64_t seed, bool trace = false);

}  // namespace tocsin::sim
