#pragma once

#include "launch/flags.hpp"

namespace tocsin::launch {

// `tocsin proxy INDEX WORDS...` is what ssh or srun starts on each host. WORDS is the launcher's
// command line. The proxy prepares the host, and runs its nodes when the launcher sends Go.
[[nodiscard]] int run_launch_proxy(std::string index, Words words);

}  // namespace tocsin::launch
