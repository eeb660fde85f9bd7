#pragma once

#include <cstdint>
#include <filesystem>

namespace tocsin::store {

// How much more memory this process may take, and still leave a margin on the machine and in every
// cgroup that limits it. Negative if the margin is already in use. `root` is for tests.
[[nodiscard]] std::int64_t spare_memory(const std::filesystem::path& root = "/");

// The most that this process and its children could ever have together, swap included.
[[nodiscard]] std::int64_t memory_limit(const std::filesystem::path& root = "/");

}  // namespace tocsin::store
