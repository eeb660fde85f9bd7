#pragma once

#include <cstdint>

namespace tocsin::sim {

// Draws a cluster, a workload and faults from the seed, runs them, and then demands that the
// survivors finish. Throws Violation.
void run_chaos(std::uint64_t seed, bool trace = false);

}  // namespace tocsin::sim
