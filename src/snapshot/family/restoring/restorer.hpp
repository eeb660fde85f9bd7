// The process that the agent starts in place of a rank's command, to restore its family.
//
// Memory does not survive execve. So if the rank has no relatives, the restorer executes the rank's
// program as soon as it has the image, and goes on there, in the audit library. It can then load
// the rank's memory while it checks the image, and while the job's files are being undone.
#pragma once

namespace tocsin::snapshot::family {

// To restore a rank, an agent runs its own executable with this one argument, in place of the job's
// command. That process changes none of the job's files until it is told to restore.
inline constexpr const char* restorer_command = "restore-rank";
// For the programs that it executes: the number of a memory file with an Assignment.
inline constexpr const char* assignment_variable = "TOCSIN_ASSIGNMENT";

// Becomes the first process of the saved family, and starts the others. Returns an exit status only
// if the agent has gone.
[[nodiscard]] int run_restorer();

// Does not return in a process that has come from `execute` (assignment.hpp).
void take_assignment_if_any();

}  // namespace tocsin::snapshot::family
