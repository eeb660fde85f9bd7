// `tocsin checkpoint` and `tocsin drain`, which act on a running protected job. Both throw Error.
#pragma once

#include "launch/flags.hpp"

namespace tocsin::tools {

[[nodiscard]] int run_checkpoint(launch::Words words);
[[nodiscard]] int run_drain(launch::Words words);

}  // namespace tocsin::tools
