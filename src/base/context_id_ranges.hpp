// Which node owns which context ids. Each that joins a job has a range above those of the founders.
#pragma once

#include <algorithm>
#include <optional>

#include "base/ids.hpp"

namespace tocsin {

struct ContextIdRanges {
  // How many communicators each process can be the first member of, whatever the others hold.
  static constexpr std::size_t ids_per_rank = 2048;

  std::size_t founder_count = 1;
  std::size_t ranks_per_node = 0;  // The most that a founder starts with.

  // Up to here, id `first_dynamic_context_id + k` belongs to founder `k % founder_count`.
  [[nodiscard]] constexpr std::uint32_t founders_end() const {
    const std::size_t each = (1 << 14) + ranks_per_node * ids_per_rank;
    return static_cast<std::uint32_t>(
        std::min<std::size_t>((1 << 20) + founder_count * each, 1U << 31));
  }

  // Where the range begins for the node that joins after `earlier` others. Every process maps four
  // bytes for each id, so these ranges are smaller than a founder's, and the late ones the
  // smallest.
  [[nodiscard]] constexpr std::uint32_t first_of_newcomer(std::size_t earlier) const {
    constexpr std::size_t large_count = 256;
    constexpr std::size_t large_size = 1 << 14;
    constexpr std::size_t small_size = 1 << 11;
    const std::size_t large = std::min(earlier, large_count);
    return static_cast<std::uint32_t>(founders_end() + large * large_size +
                                      (earlier - large) * small_size);
  }

  [[nodiscard]] constexpr std::uint32_t end() const { return first_of_newcomer(admissions_max); }
};

// Nothing is revoked under protection, so an id need never be reclaimed, and may lie above all
// those ranges. Made from what the image holds, it stays unique across rollbacks, and the agents
// keep no state that belongs in a version. `process` is as the ranks know it.
[[nodiscard]] constexpr std::optional<ContextId> protected_context_id(ProcessId process,
                                                                      std::size_t node_count,
                                                                      std::uint64_t request_id) {
  const std::uint64_t id =
      first_dynamic_context_id + process.serial * node_count + index_of(process.node);
  if (std::max(id, request_id) >= UINT32_MAX) return std::nullopt;
  return ContextId{static_cast<std::uint32_t>(id), static_cast<std::uint32_t>(request_id + 1)};
}

}  // namespace tocsin
