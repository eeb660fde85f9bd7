#pragma once

namespace tocsin::board {

// Throws Error if a launcher other than our mpiexec, such as srun, has started this process as one
// of several. They are meant to be one job, but only our agents can connect ranks. Each would run
// alone, and all would write the same files.
void refuse_ranks_of_other_launchers();

}  // namespace tocsin::board
