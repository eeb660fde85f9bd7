#pragma once

#include <string_view>

namespace tocsin {

// By this variable, an agent tells its tracer the logical node of a process that it spawns.
inline constexpr std::string_view logical_node_variable = "TOCSIN_LOGICAL_NODE";

}  // namespace tocsin
