// The Slurm allocation that this process runs in.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "launch/allocation.hpp"

namespace tocsin::launch {

// Empty outside sbatch and salloc. Throws Error.
[[nodiscard]] std::optional<Allocation> slurm_allocation();

// Each node's NodeHostname and NodeAddr, as far as sinfo tells them, and this one's `localhost`.
[[nodiscard]] std::multimap<std::string, std::string> other_names_of_nodes();

// The lowest switch, or the block, that Slurm's topology gives for the host of this task. Empty if
// it gives none.
[[nodiscard]] std::string rack_in_slurm_topology();

// Asks squeue. Empty if the allocation has no time limit. Throws Error if squeue does not say.
[[nodiscard]] std::optional<std::uint32_t> seconds_left_in_allocation();
// Those that Slurm has not marked down. Empty if squeue does not say.
[[nodiscard]] std::vector<std::string> hosts_left_in_allocation();
// Reads Slurm's [[days-]hours:]minutes:seconds.
[[nodiscard]] std::optional<std::uint32_t> parse_time_left(const std::string& text);

// "4(x2),3" is 4, 4 and 3. Throws Error.
[[nodiscard]] std::vector<std::uint32_t> parse_task_counts(std::string_view text);

}  // namespace tocsin::launch
