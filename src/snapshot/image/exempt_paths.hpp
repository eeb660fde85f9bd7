// Paths at which a process may find another file after a restore.
#pragma once

#include <string>

namespace tocsin::image {

// The agent lists the absolute paths of --protect-ignore in this variable, one on each line.
inline constexpr const char* ignored_variable = "TOCSIN_PROTECT_IGNORE";

// Each host has its own of these, such as a cache of user names, and they are not the job's input.
[[nodiscard]] bool is_system_file(const std::string& path);
// By that variable.
[[nodiscard]] bool is_ignored(const std::string& path);

}  // namespace tocsin::image
