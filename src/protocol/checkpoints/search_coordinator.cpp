#include "protocol/checkpoints/search_coordinator.hpp"

#include <algorithm>
#include <utility>

#include "protocol/checkpoints/adoption.hpp"
#include "protocol/checkpoints/memory_coordinator.hpp"
#include "protocol/checkpoints/onlooker.hpp"

namespace tocsin::checkpoints {
namespace {

// A program that restores the newest version by itself can start on a frozen disk. Its branch is
// then written ahead of its first flush.
constexpr Duration record_patience = 1s;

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
  // A run whose hosts have been replaced has seats with high numbers, so only their order counts.
  const std::vector<NodeId>& live = step.view.live();
  const std::size_t seat_count = count_of(seats);
  for (const std::uint32_t seat : numbers_in(seats)) {
    const std::size_t position = assigned.size() * std::min(live.size(), seat_count) / seat_count;
    auto host = visible.lower_bound(seats.back().last < step.view.node_count() ? node_at(seat)
                                                                               : live[position]);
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

// What all the nodes' folders hold.
struct Listing {
  std::map<Flush, FoundFlush, std::greater<>> flushes;  // What the disks have of each, together.
  const DiskReport* stalled = nullptr;
  std::string failure;
  bool is_complete = true;

  void add(const DiskReport& disk) {
    for (const FoundFlush& found : disk.flushes)
      flushes.try_emplace(found.flush, found).first->second.add(found);
  }
};

// Empty while a node that is worth waiting for has not listed its folder.
std::optional<Listing> gather_listings(const RootStep& step, bool needs_all) {
  Listing all;
  for (const DiskReport& disk : step.job.disks) {
    if (disk.is_stalled && (all.stalled == nullptr || !disk.failure.empty())) all.stalled = &disk;
    if (disk.listed != step.watermarks.search.id) {
      if (!disk.is_stalled || (needs_all && disk.failure.empty())) return std::nullopt;
      all.is_complete = false;
      continue;
    }
    if (!disk.is_stalled && !disk.failure.empty()) {
      all.failure = disk.failure;
      all.is_complete = false;
    }
    all.add(disk);
  }
  return all;
}

// Null if none is committed but void ones.
const FoundFlush* find_newest_committed(const Listing& listing, const History& history) {
  for (const auto& [flush, found] : listing.flushes) {
    if (found.is_committed && !history.voids(flush.version)) return &found;
  }
  return nullptr;
}

// The power may fail when only a few disks have a flush's commit record. A job without those disks
// removes the flush as unfinished, and may resume from another of the same version. If a branch
// shows that, this gives what the disks without the record hold. They are then judged as if the
// others were still away.
std::optional<Listing> list_without_abandoned(const RootStep& step, const Flush& flush) {
  const auto is_its_record = [&](const FoundFlush& found) {
    return found.flush == flush && (found.is_committed || found.parts_written > 0);
  };
  const auto went_on_without_it = [&](const Branch& branch) {
    return branch.restored == flush.version.stamp && branch.next > flush.begun;
  };
  Listing rest;
  bool is_abandoned = false;
  for (const DiskReport& disk : step.job.disks) {
    if (std::ranges::any_of(disk.flushes, is_its_record)) continue;
    is_abandoned |= std::ranges::any_of(disk.branches, went_on_without_it);
    rest.add(disk);
  }
  return is_abandoned ? std::optional(std::move(rest)) : std::nullopt;
}

// The newest of the records that `start_of_run` names, or null.
const FoundFlush* find_start(const Listing& listing) {
  const auto start = listing.flushes.lower_bound(start_of_run(UINT64_MAX));
  return start != listing.flushes.end() ? &start->second : nullptr;
}

// A flush that may have its commit record on the missing disks, which hold most of it.
std::optional<FoundFlush> find_absent_flush(const Listing& listing, const History& history) {
  for (const auto& [flush, found] : listing.flushes) {
    if (flush.version && !history.voids(flush.version) && !found.suffices_to_resume()) return found;
  }
  return std::nullopt;
}

// An unfinished flush lies beside a committed one, or beside the record of its run's start. One
// with neither may have been confirmed, and have lost its records since, as to a purge.
Version find_unrecorded(const Listing& listing, const History& history) {
  for (const auto& [flush, found] : listing.flushes) {
    if (flush.version && !history.voids(flush.version) && !found.seats.empty())
      return find_start(listing) == nullptr ? flush.version : Version{};
  }
  return {};
}

// Only the job's first branch continues what earlier jobs have left on the disks.
History known_history(const RootStep& step) {
  if (step.watermarks.history.revision != 0) return step.watermarks.history;
  std::vector<Branch> records;
  for (const DiskReport& disk : step.job.disks) {
    records.insert(records.end(), disk.branches.begin(), disk.branches.end());
  }
  return History::from_records(std::move(records));
}

// The flushes that an earlier job has kept beside `source`, oldest first. See fallbacks.hpp.
std::vector<Flush> find_fallbacks(const RootStep& step, const History& history,
                                  const Version& source) {
  std::set<Flush> older;
  for (const DiskReport& disk : step.job.disks) {
    for (const FoundFlush& found : disk.flushes) {
      const Version& version = found.flush.version;
      if (found.is_committed && version < source && !history.voids(version))
        older.insert(found.flush);
    }
  }
  return {older.begin(), older.end()};
}

// Whether all the parts of `source` have been loaded with no damage, and are enough for as much
// parity as this job could give it.
bool seems_whole(const RootStep& step, const FoundFlush& source) {
  const LoadOrder& order = step.watermarks.loading;
  return order.flush == source.flush && order.id.view == step.view.number() && !order.with_parity &&
         source.uncounted.empty() && order.seats.size() == source.parts_written &&
         source.parts_written >= std::min(parity_count_max + 1, step.view.live().size());
}

// Starts a branch, unless `result` is the version at which the job already stands.
void branch(RootStep& step, History history, const SearchResult& result, const FoundFlush& source) {
  Watermarks& watermarks = step.watermarks;
  const Version& safe = watermarks.newest_safe();
  const bool is_first = history.revision == 0 && !safe;
  const Stamp tip = safe && !history.voids(safe) ? safe.stamp : history.newest().restored;
  if (!is_first && tip == result.version.stamp) return;

  // A job that has begun has chosen its next stamp by now, and need not go by the clock.
  Stamp next = std::max({watermarks.search.id, watermarks.rollback.next, history.newest().next});
  if (is_first) next = std::max({next + 1, step.time_of_day, result.newest_stamp + 1});
  history.add({next, result.version.stamp});
  history.source = source.flush;
  history.source_parts = {source.flush, source.parts_written, source.uncounted};
  history.source_check_view =
      is_first && seems_whole(step, source) ? std::optional(step.view.number()) : std::nullopt;
  history.needs_consent = watermarks.search.undoes_files;
  ++history.revision;
  if (watermarks.search.undoes_files) {
    std::vector<Flush> older = find_fallbacks(step, history, result.version);
    watermarks.fallbacks = {history.revision, 0, older};
    older.resize(std::min<std::size_t>(older.size(), 2));
    if (is_first && !older.empty()) watermarks.aged = {older.back().begun, older};
  }
  watermarks.history = std::move(history);
}

}  // namespace

// Disks that fail or stall are left out, as in a flush.
void record_history(RootStep& step) {
  Watermarks& watermarks = step.watermarks;
  const std::uint32_t revision = watermarks.history.revision;
  const std::vector<DiskReport>& disks = step.job.disks;
  if (!watermarks.is_recording() || disks.size() < step.view.live().size()) return;
  const std::uint32_t accepted =
      std::ranges::min(disks, {}, &DiskReport::history_accepted).history_accepted;
  // Onlookers may be all that is left of a job whose undo was refused.
  if (accepted < revision || accepted == abstention) return;
  watermarks.history_settled = revision;

  bool is_recorded = false;
  bool may_yet_be = false;
  std::string failure;
  for (const DiskReport& disk : disks) {
    if (disk.history_recorded == revision) {
      is_recorded |= disk.record_failure.empty();
      failure = disk.record_failure;
    } else if (!disk.is_stalled) {
      return;
    } else if (disk.failure.empty()) {
      may_yet_be = true;
    } else {
      failure = disk.failure;
    }
  }
  if (is_recorded || !may_yet_be)
    watermarks.history_recorded = {revision, is_recorded ? "" : failure};
}

void SearchCoordinator::step(RootStep& step) {
  Watermarks& watermarks = step.watermarks;
  const Search& search = watermarks.search;
  const std::vector<DiskReport>& disks = step.job.disks;
  if (disks.size() < step.view.live().size() || !watermarks.is_rollback_settled()) return;
  if (const std::pair key(search.id, step.view.number()); key != attempts_.search_and_view) {
    attempts_ = {key};
  }

  const History history = known_history(step);
  SearchResult result{.search = search.id};
  FoundFlush source;
  if (!choose(step, history, result, source)) return;

  const bool begins_afresh = result.failure.empty() && (!result.has_loss() || search.accepts_none);
  const bool only_loads = search.wanted != 0 && !search.undoes_files;
  if ((result.version || begins_afresh) && !only_loads) {
    branch(step, history, result, source);
    if (awaits_record(step)) return;
    // A job may read from a folder that it cannot write to, if it leaves no known version behind.
    if (search.accepts_older && !watermarks.history.needs_consent) {
      result.failure = watermarks.history_recorded.failure;
      if (!result.failure.empty()) result.version = {};
    }
  }
  result.newest_stamp = std::max(result.newest_stamp, watermarks.history.newest().next);
  if (result.version) {
    result.holders = choose_owners(step.job, result.version);
    watermarks.merge({.resumed = result.version});
    // The rollback that preceded this search could not name the version that it would restore.
    watermarks.merge({.rollback = {watermarks.rollback.next, result.version}});
  }
  watermarks.search_result = std::move(result);
}

bool SearchCoordinator::awaits_record(RootStep& step) {
  const Watermarks& watermarks = step.watermarks;
  if (!watermarks.is_recording() || watermarks.history.needs_consent) return false;
  if (watermarks.search.accepts_older || watermarks.history_settled < watermarks.history.revision)
    return true;
  Instant& deadline = attempts_.record_deadline;
  deadline = std::min(deadline, step.now + record_patience);
  if (step.now < deadline) step.wake_at(deadline);
  return step.now < deadline;
}

bool SearchCoordinator::choose(RootStep& step, const History& history, SearchResult& result,
                               FoundFlush& source) {
  const Watermarks& watermarks = step.watermarks;
  const Version& safe = watermarks.newest_safe();
  const Stamp wanted = watermarks.search.wanted;
  const bool accepts_older = watermarks.search.accepts_older || wanted != 0;
  // Otherwise only the disks can tell which version is the newest, and all of them must answer.
  const bool knows_newest = safe || accepts_older;
  std::optional<Listing> listing = gather_listings(step, !knows_newest);
  if (!listing) return false;

  Version newest = history.voids(safe) ? history.source.version : safe;
  Version newest_void;
  for (const auto& [flush, found] : listing->flushes) {
    result.newest_stamp = std::max({result.newest_stamp, flush.version.stamp, flush.begun});
    Version& of_its_kind = history.voids(flush.version) ? newest_void : newest;
    if (found.is_committed) of_its_kind = std::max(of_its_kind, flush.version);
  }
  if (!listing->is_complete && !knows_newest) listing->flushes.clear();
  if (wanted != 0)
    std::erase_if(listing->flushes,
                  [&](const auto& each) { return each.first.version.stamp != wanted; });

  // The committed version may have been rebuilt before its parity was lost. It is then about to get
  // new parity, and there is no need to go back further.
  if (wanted == 0 && newest && newest == watermarks.committed.version() && !history.voids(newest) &&
      is_complete(step.job, newest)) {
    result.version = newest;
    return true;
  }
  std::optional<FoundFlush> doubted;
  const FoundFlush* committed = find_newest_committed(*listing, history);
  if (!knows_newest && committed != nullptr && !committed->suffices_to_resume()) {
    if (std::optional<Listing> rest = list_without_abandoned(step, committed->flush)) {
      doubted = *committed;
      listing->flushes = std::move(rest->flushes);
      committed = find_newest_committed(*listing, history);
    }
  }
  // A salvaged flush has too few parts to rule out a newer one, so it relies on the committed one
  // before it for that. The job's next flush must then supersede the committed one.
  const FoundFlush* basis = !knows_newest && committed != nullptr && committed->suffices_to_resume()
                                ? committed
                                : nullptr;
  // With none before it, it needs all the disks that the run began on.
  const FoundFlush* start = knows_newest || committed != nullptr ? nullptr : find_start(*listing);
  for (const auto& [flush, found] : listing->flushes) {
    if (!flush.version || history.voids(flush.version)) continue;
    const bool relies_on_basis =
        found.is_salvaged && basis != nullptr && flush.version > basis->flush.version;
    const bool relies_on_start = found.is_salvaged && start != nullptr;
    if (relies_on_start && start->counted_parts() < start->parts_written) {
      newest = flush.version;
      doubted = *start;
      break;
    }
    // A lost root may have flushed a version that the survivors never heard of, and abandoned.
    const bool is_vouched_for = found.is_committed || relies_on_basis || relies_on_start ||
                                flush.version == safe || flush == watermarks.flushing.flush;
    if (!is_vouched_for || (flush.version < newest && !accepts_older)) continue;
    // The disks that are missing may have gone on to a newer version without these. A majority of
    // an older flush does not rule that out, even if it is of the same version.
    if (!knows_newest && !found.suffices_to_resume()) {
      doubted = found;
      break;
    }
    const Outcome outcome = load(step, flush);
    if (outcome == Outcome::pending) return false;
    if (outcome == Outcome::failed) continue;
    result.version = flush.version;
    if (found.is_committed) source = found;
    if (relies_on_basis) source = *basis;
    return true;
  }

  // A disk that has stalled or failed may hold what is missing. A stalled one reports a failure
  // once it has been given up on.
  const DiskReport* stalled = listing->stalled;
  result.failure = listing->failure;
  if (result.failure.empty()) {
    if (stalled != nullptr && stalled->failure.empty()) return false;
    result.failure = stalled != nullptr ? stalled->failure : attempts_.failure;
  }
  if (!newest) {
    doubted = find_absent_flush(*listing, history);
    if (doubted) newest = doubted->flush.version;
  }
  if (!newest && !knows_newest && history.newest().restored == 0) {
    newest = find_unrecorded(*listing, history);
    result.lacks_record = static_cast<bool>(newest);
  }
  // If all versions are void, only the user knows whether the job was meant to begin afresh, unless
  // it has done so itself.
  const bool has_begun_afresh = history.revision != 0 && history.newest().restored == 0;
  result.lost = newest || has_begun_afresh ? newest : newest_void;
  if (doubted) {
    result.parts_written = doubted->parts_written;
    result.parts_found = subtract(doubted->seats, doubted->uncounted);
    result.counts_start = !doubted->flush.version;
  }
  if (history.voids(result.lost))
    result.given_up = result.lost;
  else if (!knows_newest && newest_void > result.lost)
    result.given_up = newest_void;
  // A resume leaves a folder for its version on every disk. If none is left, the user has removed
  // them all, as by `rm -r DIR/*`, which spares the hidden branches.
  result.has_vanished = !result.lost && history.newest().restored != 0 && !listing->flushes.empty();
  result.lost_shards = attempts_.lost_shards.value_or(result.lost.shard_count -
                                                      count_of(step.job.shards_held(result.lost)));
  return true;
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

  LoadedLayout loaded{step.job.loaded_layout.layout};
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
