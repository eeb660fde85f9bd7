#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>
#include <string>

namespace tocsin::snapshot::files {

// For a message: "a, b, c", or the first twenty and how many more there are.
[[nodiscard]] inline std::string list_paths(const std::set<std::string>& paths) {
  constexpr std::size_t named_max = 20;
  const std::size_t named = std::min(paths.size(), named_max);
  const std::string text = fmt::to_string(
      fmt::join(paths.begin(), std::next(paths.begin(), static_cast<long>(named)), ", "));
  return named == paths.size() ? text : fmt::format("{} and {} more", text, paths.size() - named);
}

}  // namespace tocsin::snapshot::files
