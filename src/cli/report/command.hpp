#pragma once

#include "cli/flags.hpp"

namespace tocsin::cli::report {

// `tocsin report`. Returns the exit status. Throws Error.
[[nodiscard]] int command(Words words);

}  // namespace tocsin::cli::report
