#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.hpp"

namespace tocsin::agent {

// BusyGauge::percent of each host that has one.
using BusyPercents = std::map<NodeId, std::uint8_t>;

struct SlowHost {
  NodeId host{};
  std::uint8_t busy_percent = 0;
  std::uint8_t others_busy_percent = 0;  // Their median.
};

// The host that holds up the job: one of its ranks hardly ever waits, and it needs a fifth
// longer than most other hosts do. The host may be slow, or its ranks may just have more work.
[[nodiscard]] inline std::optional<SlowHost> find_slow_host(const BusyPercents& hosts) {
  constexpr int busy_percent_min = 80;
  if (hosts.size() < 2) return std::nullopt;
  std::vector<std::pair<std::uint8_t, NodeId>> sorted;
  for (const auto& [host, percent] : hosts) sorted.emplace_back(percent, host);
  std::ranges::sort(sorted);
  const auto [most, host] = sorted.back();
  const std::uint8_t median = sorted[(sorted.size() - 1) / 2].first;
  if (most < busy_percent_min || 5 * most < 6 * median) return std::nullopt;
  return SlowHost{host, most, median};
}

}  // namespace tocsin::agent
