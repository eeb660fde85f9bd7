#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>

#include "protocol/checkpoints/version.hpp"

namespace tocsin::store {

// Such as "384 MiB". It rounds up.
[[nodiscard]] inline std::string describe_size(std::uint64_t bytes) {
  if (bytes < (1 << 20)) return fmt::format("{} KiB", (bytes + 1023) >> 10);
  return fmt::format("{} MiB", ((bytes - 1) >> 20) + 1);
}

[[nodiscard]] inline std::string describe_void(const checkpoints::Version& version) {
  return fmt::format(
      "checkpoint {} was given up by a later run, which left none of its own on these disks. To "
      "start over, remove the folder on every node; to go on from that checkpoint all the same, "
      "remove the files .tocsin-branch.* in it",
      version.label);
}

}  // namespace tocsin::store
