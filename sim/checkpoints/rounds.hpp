#pragma once

#include <cstdint>

namespace tocsin::sim {

// Draws a few hosts from the seed, and runs their checkpoints::Round until a rollback, the job's
// end, or a checkpoint after the last fault. Their steps end in any order, and they hear of stops,
// departures and refusals at different times. Throws Violation.
void run_rounds(std::uint64_t seed, bool trace = false);

}  // namespace tocsin::sim
