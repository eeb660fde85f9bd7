// A SIGTERM for all of `mpiexec ... | tee log` ends the reader while the ranks still print. No
// checkpoint may follow lost output, so the rest goes to a file in the checkpoint folder instead,
// and the next job prints that first.
#pragma once

#include <string>

namespace tocsin::agent {

// For mpiexec, before it forks or starts a thread. Prints what the last job has left. Throws Error.
void keep_unprinted_lines_in(const std::string& checkpoint_folder);
// For when a transcript has those lines too.
void forget_unprinted_lines(const std::string& checkpoint_folder, int stream);
// Throws Error if there are any, as when the job has finished before it could stop.
void check_no_unprinted_lines();

// For a descriptor whose reader has gone. If that is one of mpiexec's own streams, this waits a
// moment for a SIGTERM. Returns whether one came, and the descriptor now leads to the file.
[[nodiscard]] bool divert_if_stopping(int descriptor);

}  // namespace tocsin::agent
