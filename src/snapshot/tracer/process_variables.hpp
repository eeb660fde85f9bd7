#pragma once

#include <sys/types.h>

#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <optional>
#include <string>
#include <string_view>

namespace tocsin::snapshot {

// The number in an environment variable that `process` was started with. Empty if it has none.
[[nodiscard]] inline std::optional<std::uint32_t> number_in_variable(pid_t process,
                                                                     std::string_view name) {
  const std::string prefix = std::string(name) + '=';
  std::ifstream variables("/proc/" + std::to_string(process) + "/environ");
  for (std::string each; std::getline(variables, each, '\0');) {
    if (each.starts_with(prefix) && each != prefix)
      return std::strtoul(&each[prefix.size()], nullptr, 10);
  }
  return std::nullopt;
}

}  // namespace tocsin::snapshot
