#include "protocol/checkpoints/search_coordinator.hpp"

#include <algorithm>
#include <utility>

#include "protocol/checkpoints/adoption.hpp"
#include "protocol/checkpoints/memory_coordinator.hpp"

namespace tocsin::checkpoints {
namespace {

bool can_read(const DiskReport& disk, Stamp search) {
  return disk.listed == search && !disk.is_stalled;
}

// Of the nodes that see a seat's file, the one in the same position is chosen, or the nearest in
// proportion. On a shared file system that is where the seat's ranks now run.
std::vector<HostedSeat> assign_seats(const RootStep& step, const Flush& flush) {
  std::map<NodeId, const ShardRanges*> visible;
  ShardRanges seats;
  for (const DiskReport& disk : step.job.disks) {
    const auto found = std::ranges::find(disk.flushes, flush, &FoundFlush::flush);
    if (found == disk.flushes.end() || !can_read(disk, step.watermarks.search.id)) continue;
    visible[disk.node] = &found->seats;
    seats = unite(std::move(seats), found->seats);
  }
  std::vector<HostedSeat> assigned;
  for (const std::uint32_t seat : numbers_in(seats)) {
    const std::size_t seat_count = seats.back().last + std::size_t{1};
    const std::size_t nodes = std::min(step.view.node_count(), seat_count);
    auto host = visible.lower_bound(node_at(seat * nodes / seat_count));
    for (;; ++host) {
      if (host == visible.end()) host = visible.begin();
      if (contains(*host->second, seat)) break;
    }
    assigned.push_back({node_at(seat), host->first});
  }
  return assigned;
}

std::set<NodeId> hosts_of(const std::vector<HostedSeat>& seats) {
  std::set<NodeId> hosts;
  for (const HostedSeat& seat : seats) hosts.insert(seat.host);
  return hosts;
}

}  // namespace

void SearchCoordinator::step(RootStep& step) {
  Watermarks& watermarks = step.watermarks;
  const Search& search = watermarks.search;
  const std::vector<DiskReport>& disks = step.job.disks;
  if (disks.size() < step.view.live().size() || !watermarks.is_rollback_settled()) return;
  if (const std::pair key(search.id, step.view.number()); key != attempts_.search_and_view) {
    attempts_ = {key};
  }

  SearchResult result{.search = search.id, .lost = watermarks.newest_safe()};
  // Otherwise only the disks can tell which version is the newest, and all of them must answer.
  const bool knows_newest = result.lost || search.accepts_older;
  std::set<Flush, std::greater<>> flushes;
  const DiskReport* stalled = nullptr;
  for (const DiskReport& disk : disks) {
    if (disk.is_stalled && (stalled == nullptr || !disk.failure.empty())) stalled = &disk;
    if (disk.listed != search.id) {
      if (disk.is_stalled && (knows_newest || !disk.failure.empty())) continue;
      return;
    }
    // The folder that could not be listed may hold the newest version.
    if (!disk.is_stalled && !disk.failure.empty()) result.failure = disk.failure;
    for (const FoundFlush& found : disk.flushes) {
      flushes.insert(found.flush);
      result.newest_stamp = std::max(result.newest_stamp, found.flush.version.stamp);
      if (found.is_committed) result.lost = std::max(result.lost, found.flush.version);
    }
  }
  const bool are_all_listed =
      std::ranges::all_of(disks, [&](const DiskReport& disk) { return disk.listed == search.id; });
  if (!result.failure.empty() || (!are_all_listed && !knows_newest)) flushes.clear();

  for (const Flush& flush : flushes) {
    if (flush.version < result.lost && !search.accepts_older) break;
    const Outcome outcome = load(step, flush);
    if (outcome == Outcome::pending) return;
    if (outcome == Outcome::failed) continue;
    result.version = flush.version;
    result.holders = choose_owners(step.job, flush.version);
    result.lost = {};
    watermarks.merge({.resumed = flush.version});
    // The rollback that preceded this search could not name the version that it would restore.
    watermarks.merge({.rollback = {watermarks.rollback.next, flush.version}});
    break;
  }
  // The committed version may have been rebuilt before its parity was lost. It is then about to get
  // new parity, and a job that went back further would be given it at the next rollback.
  if (!result.version && result.failure.empty() && result.lost &&
      result.lost == watermarks.committed.version() && is_complete(step.job, result.lost)) {
    result.version = std::exchange(result.lost, {});
    result.holders = choose_owners(step.job, result.version);
  }
  if (!result.version && result.failure.empty()) {
    // A stalled disk may hold what is missing. It reports a failure once it has been given up on.
    if (stalled != nullptr && stalled->failure.empty()) return;
    result.failure = stalled != nullptr ? stalled->failure : attempts_.failure;
    result.lost_shards = attempts_.lost_shards.value_or(
        result.lost.shard_count - count_of(step.job.shards_held(result.lost)));
  }
  watermarks.search_result = std::move(result);
}

SearchCoordinator::Outcome SearchCoordinator::load(RootStep& step, const Flush& flush) {
  const Version& version = flush.version;
  const std::uint64_t missing = version.shard_count - count_of(step.job.shards_held(version));
  if (missing == 0) return Outcome::loaded;

  // A disk that stalls or comes back changes the assignment, and the flush is then read again.
  std::vector<HostedSeat> seats = assign_seats(step, flush);
  const std::set<NodeId> hosts = hosts_of(seats);
  const auto failed = attempts_.failed.find(flush);
  if (failed != attempts_.failed.end() && std::ranges::includes(failed->second, hosts)) {
    return Outcome::failed;
  }
  const LoadOrder& current = step.watermarks.loading;
  if (current.id != attempts_.order || current.flush != flush || current.seats != seats) {
    order(step, flush, false, std::move(seats));
    return Outcome::pending;
  }

  LoadedLayout loaded{step.job.loaded_layout};
  for (const DiskReport& disk : step.job.disks) {
    if (!hosts.contains(disk.node)) continue;
    if (disk.loaded != current.id) return Outcome::pending;
    for (const NodeId seat : disk.seats) loaded.seats.push_back({seat, disk.node});
  }
  if (!current.with_parity) {
    order(step, flush, true, std::move(seats));
    return Outcome::pending;
  }
  std::ranges::sort(loaded.seats);
  if (loaded.layout.version() == version && adopt_missing_shards(step, loaded.layout, loaded)) {
    return Outcome::pending;
  }

  attempts_.failed[flush] = hosts;
  if (!attempts_.lost_shards) attempts_.lost_shards = missing;
  for (const Holding& holding : step.job.held) {
    if (holding.version == version && !holding.refusal.empty()) attempts_.failure = holding.refusal;
  }
  return Outcome::failed;
}

void SearchCoordinator::order(RootStep& step, const Flush& flush, bool with_parity,
                              std::vector<HostedSeat> seats) {
  LoadOrder& loading = step.watermarks.loading;
  attempts_.order = step.next_id(std::max(loading.id, step.watermarks.adoption.id), flush.version);
  loading = {attempts_.order, flush, with_parity, std::move(seats)};
}

}  // namespace tocsin::checkpoints
