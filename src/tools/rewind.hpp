#pragma once

#include "launch/flags.hpp"

namespace tocsin::tools {

// `tocsin rewind`. Returns the exit status, or throws Error.
int run_rewind(launch::Words words);

}  // namespace tocsin::tools
