#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>

namespace tocsin::agent::status {

// Where a protected job's time has gone, since one node began to count. All are microseconds.
struct TimeLost {
  std::int64_t elapsed = 0;
  std::int64_t checkpoints = 0;
  std::int64_t redone = 0;  // From a checkpoint until the fault after it had stopped the ranks.
  std::int64_t restoring = 0;
  std::int64_t slow_host = 0;  // That the others have spent waiting for this node.

  [[nodiscard]] double share(std::int64_t part) const {
    return elapsed > 0 ? static_cast<double>(part) / static_cast<double>(elapsed) : 0;
  }
  // The share of the time in which the program has got on.
  [[nodiscard]] double goodput() const {
    return std::max(0.0, 1 - share(checkpoints) - share(redone) - share(restoring));
  }

  static auto fields(auto& self) {
    return std::tie(self.elapsed, self.checkpoints, self.redone, self.restoring, self.slow_host);
  }
};

}  // namespace tocsin::agent::status
