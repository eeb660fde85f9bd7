#pragma once

#include "launch/flags.hpp"

namespace tocsin::tools {

// `tocsin await`. Returns the exit status. Throws Error.
[[nodiscard]] int run_await(launch::Words words);

}  // namespace tocsin::tools
