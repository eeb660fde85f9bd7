// Only a process's parent learns how it has ended, and a wrapper may keep that to itself. But each
// thread ends with the status of the whole process, and a tracer learns that of its own tracee. So
// a wrapped program starts one idle thread, its *witness*, for the agent to trace. The program's
// own threads stay free for a debugger or a leak checker, unless it goes on to call exec.
#pragma once

#include <sys/types.h>

namespace tocsin::board {

// Returns the id of the new thread, or zero if there can be none. Call it once at most.
[[nodiscard]] pid_t start_exit_witness();

}  // namespace tocsin::board
