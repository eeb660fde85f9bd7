// Each node that joins a job owns a range of context ids, above those of the founders.
#pragma once

#include <algorithm>
#include <optional>

#include "base/ids.hpp"

namespace tocsin {

// Where the range begins for the node that joins after `earlier` others. Every process maps four
// bytes for each id, so only the first ranges are as large as a founder's.
[[nodiscard]] constexpr std::uint32_t first_context_id_of_newcomer(std::size_t founder_count,
                                                                   std::size_t earlier) {
  constexpr std::size_t large_count = 256;
  constexpr std::size_t large_size = 1 << 14;
  constexpr std::size_t small_size = 1 << 11;
  const std::size_t large = std::min(earlier, large_count);
  return static_cast<std::uint32_t>(context_id_limit(founder_count) + large * large_size +
                                    (earlier - large) * small_size);
}

[[nodiscard]] constexpr std::uint32_t context_id_total(std::size_t founder_count) {
  return first_context_id_of_newcomer(founder_count, admissions_max);
}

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
