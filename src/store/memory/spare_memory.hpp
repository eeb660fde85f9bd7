#pragma once

#include <cstdint>
#include <filesystem>

namespace tocsin::store {

// What is left free for ranks that grow, and for the kernel's socket buffers and page tables. The
// narrow margin is only for the latter, in a job that could not be protected otherwise.
enum class Margin : std::uint8_t { wide, narrow };

// How much more memory this process may take, and still leave a margin on the machine and in every
// cgroup that limits it. Negative if the margin is already in use. `root` is for tests.
[[nodiscard]] std::int64_t spare_memory(const std::filesystem::path& root = "/",
                                        Margin margin = Margin::wide);

// The most that this process and its children could ever have together, swap included.
[[nodiscard]] std::int64_t memory_limit(const std::filesystem::path& root = "/");

// Whether the kernel kills all processes of the cgroup once it has to kill one.
[[nodiscard]] bool dies_together(const std::filesystem::path& root = "/");

}  // namespace tocsin::store
