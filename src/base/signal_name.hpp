#pragma once

#include <string>

namespace tocsin {

// Such as "SIGSEGV", or "signal 40" for one that has no name.
[[nodiscard]] std::string signal_name(int signal);

}  // namespace tocsin
