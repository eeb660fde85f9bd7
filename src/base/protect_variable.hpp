#pragma once

namespace tocsin {

// The agent sets this in the environment of every protected process.
inline constexpr const char* protect_variable = "TOCSIN_PROTECT";

}  // namespace tocsin
