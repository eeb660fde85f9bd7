#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tocsin::store {

// Where a node may keep checkpoints.
struct RoomSettings {
  // --checkpoint-memory. Free memory and the cgroup's limit are heeded in any case.
  std::uint64_t memory_max = UINT64_MAX;
  // --checkpoint-spill: the folder for what does not fit. Empty: find one. "": use none.
  std::optional<std::string> spill_folder;
};

}  // namespace tocsin::store
