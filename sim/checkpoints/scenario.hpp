#pragma once

#include <cstdint>

namespace tocsin::sim {

// Draws a few jobs from the seed, each of which resumes from the disks of the one before, saves
// versions, loses nodes and rolls back, until the power fails or the faults stop. Throws Violation.
void run_checkpoints(std::uint64_t seed, bool trace = false);

}  // namespace tocsin::sim
