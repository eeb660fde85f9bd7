#pragma once

#include <sys/types.h>

#include "cli/options.hpp"

namespace tocsin::cli {

// Runs this machine's part of a job, and returns the exit status. Throws Error.
[[nodiscard]] int run_job(RunOptions options);

// Is the agent of a program that was started without a launcher, as a job of one. The
// channel to that program is our standard input.
[[nodiscard]] int adopt_singleton(pid_t pid);

}  // namespace tocsin::cli
