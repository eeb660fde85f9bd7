#pragma once

#include "cli/flags.hpp"

namespace tocsin::cli::status {

// `tocsin status`. Returns the exit status. Throws Error.
[[nodiscard]] int command(Words words);

}  // namespace tocsin::cli::status
