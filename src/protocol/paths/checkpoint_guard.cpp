#include "protocol/paths/checkpoint_guard.hpp"

#include <algorithm>
#include <ranges>

namespace tocsin::protocol {
namespace {

using namespace checkpoints;

Layout newest_committed(const HealthReports& reports) {
  Layout committed;
  for (const auto& [reporter, report] : reports) {
    const Layout& known = report.inventory.committed;
    if (known > committed && known.is_valid()) committed = known;
  }
  return committed;
}

// The newest flush that any node knows of, with the parts that the nodes which remain can read.
StoredParts newest_stored(const HealthReports& reports, const NodePredicate& remains) {
  StoredParts all;
  for (const auto& [reporter, report] : reports) {
    const StoredParts& own = report.inventory.stored;
    if (own.flush > all.flush) all = {own.flush};
    if (own.flush != all.flush) continue;
    if (!all.layout.id && own.layout.is_valid()) all.layout = own.layout;
    if (remains(reporter)) all.seats = unite(std::move(all.seats), own.seats);
  }
  return all;
}

bool is_whole_in_memory(const Layout& layout, const HealthReports& reports,
                        const NodePredicate& remains) {
  ShardRanges lost = ParitySets(layout).lost_shards(remains);
  for (const auto& [reporter, report] : reports) {
    if (remains(reporter) && report.inventory.committed.version() == layout.version())
      lost = subtract(lost, report.inventory.shards);
  }
  return lost.empty();
}

// A node that `remains` and has not reported is taken to have the part that it wrote.
bool is_whole_on_disk(const StoredParts& stored, const HealthReports& reports,
                      const NodePredicate& remains) {
  return stored.layout.id && ParitySets(stored.layout).can_restore([&](NodeId seat) {
    return contains(stored.seats, static_cast<std::uint32_t>(index_of(seat))) ||
           (remains(seat) && !reports.contains(seat));
  });
}

bool is_lost(const Layout& layout, const HealthReports& reports, const NodePredicate& remains) {
  if (is_whole_in_memory(layout, reports, remains)) return false;
  const StoredParts stored = newest_stored(reports, remains);
  return stored.flush.version != layout.version() || !is_whole_on_disk(stored, reports, remains);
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
  const Layout committed = newest_committed(reports);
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

bool needs_absent_nodes(const HealthReports& reports, const ViewLog& log, const Losses& losses) {
  CheckpointNeed need = CheckpointNeed::unknown;
  for (const HealthReport& report : reports | std::views::values)
    need = std::max(need, report.checkpoint_need);
  if (need == CheckpointNeed::none) return false;

  const auto may_have_disk = [&](NodeId node) {
    return log.is_member(node) && !losses.with_disks.contains(node);
  };
  const auto may_have_memory = [&](NodeId node) {
    return may_have_disk(node) && !losses.of_memory.contains(node);
  };
  const auto is_present = [&](NodeId node) {
    return reports.contains(node) && may_have_memory(node);
  };
  const Layout committed = newest_committed(reports);
  if (committed.id && is_whole_in_memory(committed, reports, is_present)) return false;
  const StoredParts stored = newest_stored(reports, is_present);
  const bool would_disk_do =
      stored.flush && (need == CheckpointNeed::any || stored.flush.version >= committed.version());
  if (would_disk_do && is_whole_on_disk(stored, reports, is_present)) return false;

  if (committed.id && is_whole_in_memory(committed, reports, may_have_memory)) return true;
  // Once hosts have joined, or in a job of another size, nobody knows which has a seat's part.
  const bool are_parts_placed = stored.layout.id && stored.layout.node_count == log.seat_count();
  return would_disk_do && (!are_parts_placed || is_whole_on_disk(stored, reports, may_have_disk));
}

}  // namespace tocsin::protocol
