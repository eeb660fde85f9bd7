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

// Why a search has read no version although the disks show one, and what to do. Empty if it has
// tried, and found shards missing.
[[nodiscard]] std::string describe_refusal(const checkpoints::SearchResult& result);
// A sentence to follow any report of a loss. Empty unless a newer version has been given up.
[[nodiscard]] std::string describe_way_forward(const checkpoints::SearchResult& result);

}  // namespace tocsin::store
