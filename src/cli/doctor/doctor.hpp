#pragma once

#include "cli/flags.hpp"

namespace tocsin::cli {

// `tocsin doctor`: goes through the start of the job that `words` describe, short of running it.
// Returns the exit status. Throws Error.
[[nodiscard]] int run_doctor(Words words);

}  // namespace tocsin::cli
