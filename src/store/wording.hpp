#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>

namespace tocsin::store {

// Such as "384 MiB". It rounds up.
[[nodiscard]] inline std::string describe_size(std::uint64_t bytes) {
  if (bytes < (1 << 20)) return fmt::format("{} KiB", (bytes + 1023) >> 10);
  return fmt::format("{} MiB", ((bytes - 1) >> 20) + 1);
}

}  // namespace tocsin::store
