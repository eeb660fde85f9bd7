// The files that the runtime itself writes or holds are the job's, though no tracer sees that.
#pragma once

#include <string>
#include <vector>

#include "launch/options.hpp"

namespace tocsin::launch {

// The paths of this process's standard output and error, where those are files.
[[nodiscard]] std::vector<std::string> paths_of_streams();

// Whether the unfinished run in the --checkpoint-dir has itself changed the file that is this
// process's standard input. Its contents then tell nothing about the case, and the tracers compare
// it as they do any file of the job's.
[[nodiscard]] bool has_run_rewritten_input(const RunOptions& options);

}  // namespace tocsin::launch
