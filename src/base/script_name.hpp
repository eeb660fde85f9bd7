#pragma once

#include <algorithm>
#include <array>
#include <string_view>

namespace tocsin {

// Whether an interpreter is meant to read this file, which then needs no permission to execute.
[[nodiscard]] inline bool is_name_of_script(std::string_view name) {
  constexpr auto suffixes = std::to_array<std::string_view>(
      {".R", ".awk", ".bash", ".csh", ".env", ".jl", ".ksh", ".lua", ".pl", ".pm", ".py", ".r",
       ".rb", ".sh", ".tcl", ".tcsh", ".zsh"});
  return std::ranges::any_of(suffixes, [&](std::string_view each) { return name.ends_with(each); });
}

}  // namespace tocsin
