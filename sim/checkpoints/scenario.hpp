#pragma once

#include <cstdint>

namespace tocsin::sim {

// Draws a few jobs from the seed, each of which resumes from the disks of the one before, saves
// versions, loses nodes and rolls back, until the power fails or the faults stop. Throws Violation.
void run_checkpoints(std::uint64_t seed, bool trace = false);
// The same, while any number of nodes get notice. They leave, stay after all, or run out of time.
void run_notices(std::uint64_t seed, bool trace = false);
// The same again, in named racks, which are lost as a whole.
void run_named_racks(std::uint64_t seed, bool trace = false);

}  // namespace tocsin::sim
