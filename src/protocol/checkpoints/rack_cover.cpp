#include "protocol/checkpoints/rack_cover.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>

#include "protocol/checkpoints/crowding.hpp"
#include "protocol/checkpoints/tolerance.hpp"

namespace tocsin::checkpoints {
namespace {

bool covers_racks(const Layout& layout) {
  return layout.racks == Racks() ||
         tolerance_of(layout, [](NodeId) { return true; }).exposed_racks.empty();
}

// Empty if every node has room for versions in that layout, and a `margin`th more.
std::string describe_shortage(const RootStep& step, const Layout& layout, std::uint64_t margin) {
  std::map<NodeId, Load> loads;
  std::uint64_t bytes_max = 0;
  for (const Holding& holding : step.job.held) {
    if (holding.version != layout.version()) continue;
    loads[holding.node] = {holding.bytes, count_of(holding.shards)};
    bytes_max = std::max(bytes_max, holding.bytes);
  }
  for (const Location& location : step.job.locations) {
    if (std::ranges::binary_search(layout.without_parity, location.node)) continue;
    Load& load = loads[location.node];
    load.others_bytes_max = bytes_max;
    std::uint64_t needed = room_in(layout, load, step.watermarks);
    needed += needed / margin;
    if (needed <= location.room) continue;
    return fmt::format(
        "node {} would need {} MiB for that, and has room for {}\n"
        "  Give checkpoints more room, in memory or in --checkpoint-spill, or use more racks.",
        index_of(location.node), (needed >> 20) + 1, location.room >> 20);
  }
  return {};
}

}  // namespace

void cover_racks(RootStep& step, Layout& layout) {
  if (covers_racks(layout)) return;
  const bool was_covered = covers_racks(step.watermarks.encoding);
  Layout wanted = layout;
  wanted.has_narrow_groups = wanted.is_coded;
  if (!wanted.is_valid() || !covers_racks(wanted))
    wanted.is_coded = wanted.has_narrow_groups = false;

  // It takes more room to come back to that layout than to keep it, so that a job does not waver.
  const std::string obstacle = covers_racks(wanted)
                                   ? describe_shortage(step, wanted, was_covered ? 8 : 4)
                                   : "too few nodes in other racks can hold its parity";
  if (obstacle.empty()) {
    layout = std::move(wanted);
  } else if (was_covered) {
    const std::int64_t label = layout.version().label;
    step.events.push_back(
        {std::string(rack_warning),
         fmt::format("checkpoint {} would not survive the loss of a rack: {}", label, obstacle),
         {{"version", label}}});
  }
}

}  // namespace tocsin::checkpoints
