#pragma once

#include <string_view>

namespace tocsin {

// Begins the name of the hidden file that holds an MPI file's shared pointer.
inline constexpr std::string_view shared_pointer_prefix = ".tocsin-pointer-";

}  // namespace tocsin
