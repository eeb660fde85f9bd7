// Only a process's parent learns how it has ended, and a wrapper may keep that to itself. But each
// thread ends with the status of the whole process, and a tracer learns that of its own tracee. So
// a wrapped program starts one idle thread, its *witness*, for the agent to trace. The program's
// own threads stay free for a debugger or a leak checker, unless it goes on to call exec.
//
// Tracing may be forbidden. So the program also notes in its slot, as late as it can, that it is
// exiting by its own choice. See agent/children/exit_tracer.hpp for the agent's side.
#pragma once

#include <sys/types.h>

namespace tocsin::board {

class AgentClient;

// Has the preloaded library call these before _exit and exec, in place of any earlier ones.
using EndObserver = void (*)();
void observe_exit_and_exec(EndObserver of_exit, EndObserver of_exec);

// Returns the id of the new thread, or zero if there can be none. Call it once at most.
[[nodiscard]] pid_t start_exit_witness(AgentClient& agent_client);

}  // namespace tocsin::board
