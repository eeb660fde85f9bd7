#pragma once

#include <cstdint>
#include <vector>

#include "snapshot/family/manifest.hpp"

namespace tocsin::snapshot::family {

struct Place {
  std::uint32_t member = 0;  // Which of them the calling process is to become.
  std::vector<int> pids;     // Of all of them.
};

// Forks a process for each member but the first, under the same parent and in the same group as
// before. It returns in each that had not ended, once all exist. Throws Error, in any of them.
[[nodiscard]] Place grow_process_tree(const std::vector<Member>& members);

}  // namespace tocsin::snapshot::family
