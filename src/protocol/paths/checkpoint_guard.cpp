#include "protocol/paths/checkpoint_guard.hpp"

#include <algorithm>

namespace tocsin::protocol {
namespace {

using namespace checkpoints;

bool is_lost(const Layout& layout, const HealthReports& reports, const NodePredicate& remains) {
  ShardRanges lost = ParitySets(layout).lost_shards(remains);
  for (const auto& [reporter, report] : reports) {
    if (remains(reporter) && report.inventory.committed.version() == layout.version()) {
      if (report.inventory.is_on_shared_disk) return false;
      lost = subtract(lost, report.inventory.shards);
    }
  }
  return !lost.empty();
}

bool holds_nothing(const Layout& layout, const HealthReports& reports, NodeId node) {
  const auto own = reports.find(node);
  return own != reports.end() && own->second.inventory.shards.empty() &&
         layout.owners.shards_of(node).empty() && ParitySets(layout).held_by(node).empty();
}

}  // namespace

bool might_lose_checkpoint(const HealthReports& reports, const std::vector<NodeId>& members,
                           std::set<NodeId> also_evicted, NodeId node,
                           const PossibleCommits& possible) {
  Layout committed;
  for (const auto& [reporter, report] : reports) {
    const Layout& known = report.inventory.committed;
    if (known > committed && known.is_valid()) committed = known;
  }

  also_evicted.insert(node);
  const auto has_reported = [&](NodeId other) { return reports.contains(other); };
  const auto remains = [&](NodeId other) {
    return has_reported(other) && !also_evicted.contains(other);
  };
  const auto might_lose = [&](const Layout& layout) {
    if (holds_nothing(layout, reports, node) || !is_lost(layout, reports, remains)) return false;
    return !std::ranges::all_of(members, has_reported) || !is_lost(layout, reports, has_reported);
  };
  return might_lose(committed) || std::ranges::any_of(possible, [&](const Layout& layout) {
           return layout > committed && layout.is_valid() && might_lose(layout);
         });
}

}  // namespace tocsin::protocol
