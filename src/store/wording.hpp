#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>

#include "protocol/checkpoints/watermarks.hpp"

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

[[nodiscard]] inline std::string describe_missing_disks(const checkpoints::SearchResult& result) {
  std::string found;
  for (const auto [first, last] : result.parts_found) {
    found += fmt::format("{}{}", found.empty() ? "" : ",", first);
    if (last != first) found += fmt::format("-{}", last);
  }
  return fmt::format(
      "checkpoint {0} is lost, or may not be the newest: {1} nodes wrote a part of it, and these "
      "disks have only {2}. Resume with more than half of those disks. If the rest are gone for "
      "good, and held nothing newer, remove version-{0}.*/written-{1} in the folder on every node",
      result.lost.label, result.parts_written,
      found.empty() ? "its commit record" : "part " + found);
}

}  // namespace tocsin::store
