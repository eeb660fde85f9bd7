#include "protocol/paths/checkpoint_guard.hpp"

namespace tocsin::protocol {

using namespace checkpoints;

bool might_lose_checkpoint(const HealthReports& reports, std::set<NodeId> also_evicted,
                           NodeId node) {
  Layout committed;
  for (const auto& [reporter, report] : reports) {
    const Layout& known = report.inventory.committed;
    if (known > committed && known.is_valid()) committed = known;
  }
  const ParitySets sets(committed);

  // A node that is known to hold nothing cannot take the last copy with it.
  const auto own = reports.find(node);
  if (own != reports.end() && own->second.inventory.shards.empty() &&
      committed.owners.shards_of(node).empty() && sets.held_by(node).empty()) {
    return false;
  }

  also_evicted.insert(node);
  const auto remains = [&](NodeId other) {
    return reports.contains(other) && !also_evicted.contains(other);
  };
  ShardRanges lost = sets.lost_shards(remains);
  for (const auto& [reporter, report] : reports) {
    if (remains(reporter) && report.inventory.committed.version() == committed.version()) {
      lost = subtract(lost, report.inventory.shards);
    }
  }
  return !lost.empty();
}

}  // namespace tocsin::protocol
