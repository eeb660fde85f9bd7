#pragma once

#include "launch/flags.hpp"

namespace tocsin::tools {

// `tocsin join`. Returns the exit status. Throws Error.
[[nodiscard]] int run_join(launch::Words words);

}  // namespace tocsin::tools
