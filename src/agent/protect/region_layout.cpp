#include "agent/protect/region_layout.hpp"

#include <algorithm>

#include "snapshot/image/range.hpp"

namespace tocsin::agent {
namespace {

constexpr std::uint64_t share_unit = 2 << 20;

}  // namespace

void RegionLayout::add(const board::RegionId& region, ProcessId process) {
  const auto [entry, is_new] = entries_.try_emplace(region, Entry{.offset = end_});
  if (is_new) end_ += image::round_up_to_page(region.size);
  std::vector<ProcessId>& savers = entry->second.savers;
  const auto next = std::ranges::lower_bound(savers, process);
  if (next == savers.end() || *next != process) savers.insert(next, process);
}

board::RegionPlace RegionLayout::place(const board::RegionId& region, ProcessId process) {
  if (!entries_.contains(region)) add(region, process);
  const auto& [offset, savers] = entries_.at(region);
  const auto found = std::ranges::find(savers, process);
  if (found == savers.end()) return {offset};
  // A link has one unit. Its two ends take turns, so that no rank gets all of its own links.
  const std::uint64_t turn = savers.size() == 2 ? savers[0].serial + savers[1].serial : 0;
  const std::uint64_t position = (found - savers.begin() + turn) % savers.size();
  const std::uint64_t size = image::round_up_to_page(region.size);
  const std::uint64_t unit_count = (size + share_unit - 1) / share_unit;
  const auto start_of = [&](std::uint64_t index) {
    return std::min(size, unit_count * index / savers.size() * share_unit);
  };
  return {offset, start_of(position), start_of(position + 1)};
}

}  // namespace tocsin::agent
