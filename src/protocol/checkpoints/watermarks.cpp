#include "protocol/checkpoints/watermarks.hpp"

#include <iterator>

#include "protocol/checkpoints/lack_of_room.hpp"

namespace tocsin::checkpoints {

bool Watermarks::is_abandoned(const Version& version) const {
  if (history.voids(version)) return true;
  return version > committed.version() && version.stamp < rollback.next &&
         version != rollback.restored;
}

bool Watermarks::has_replaced_older(const Version& version) const {
  return version == in_memory.version;
}

bool Watermarks::is_obsolete(const DecisionId& layout) const {
  return layout < in_memory || (layout > committed.id && layout < encoding.id);
}

// A node that has been fenced acts on old watermarks, so this names nothing that the others may
// still be writing or relying on.
bool Watermarks::is_left_over(const Flush& flush, bool has_commit_record,
                              const Flush& previous) const {
  const std::vector<Flush> kept = kept_flushes();
  if (std::ranges::count(kept, flush) > 0) return false;
  const bool is_settled = history_settled == history.revision;
  // A disk that lacks the source may have nothing else to show that a kept flush is not the newest.
  const bool supersedes_kept = has_commit_record && !kept.empty() && kept.front() < flush;
  if (is_settled && (history.voids(flush.version) || (flush < history.source && !supersedes_kept)))
    return true;
  const bool is_vouched_for = has_commit_record || !flush.version || flush == written ||
                              flush == on_disk || flush == history.source;
  return !is_vouched_for &&
         (flush == previous ||
          (is_settled && flush.begun < history.newest().next && flush != flushing.flush));
}

// An earlier job's version counts as abandoned until a search has found it, so that proves nothing.
bool Watermarks::is_never_restored(const Version& version, JobId job) const {
  if (std::ranges::count(kept_flushes(), version, &Flush::version) > 0) return false;
  if (is_searching() || history_settled != history.revision) return false;
  // Its own flush was never written, and now its images keep a newer version's off the disk. While
  // there is room they stay, since nodes that were cut off may yet salvage it.
  const bool is_in_the_way = version.job == job && written.version < version &&
                             version < std::min(in_memory.version, flush_failure.flush.version) &&
                             is_lack_of_room(flush_failure.reason);
  return is_in_the_way || version < std::max(history.source, flush_to_supersede()).version ||
         history.voids(version) ||
         (version.job == job && is_rollback_settled() && is_abandoned(version));
}

std::vector<Flush> Watermarks::aged_flushes() const {
  std::vector<Flush> flushes = aged.flushes;
  std::erase_if(flushes, [this](const Flush& flush) {
    return flush.version.stamp < aged_floor || history.voids(flush.version);
  });
  return flushes;
}

std::vector<Flush> Watermarks::kept_flushes() const {
  std::vector<Flush> flushes;
  std::ranges::set_union(aged_flushes(), fallbacks.flushes, std::back_inserter(flushes));
  return flushes;
}

Flush Watermarks::flush_to_supersede() const {
  if (on_disk && !history.voids(on_disk.version)) return on_disk;
  return search.accepts_older ? Flush{} : history.source;
}

bool Watermarks::must_supersede(const Flush& older) const {
  const Flush confirmed = flush_to_supersede();
  return older == confirmed || (older.version && older > std::max(confirmed, history.source) &&
                                older < flushing.flush && !history.voids(older.version));
}

VersionState Watermarks::state_of(const Version& version, StorageLevel level) const {
  const bool has_flush_failed = level == StorageLevel::disk &&
                                flush_failure.flush.version == version &&
                                flush_failure.flush > std::max(on_disk, retry_requested);
  if (!has_flush_failed &&
      (level == StorageLevel::memory ? in_memory.version : on_disk.version) == version) {
    return VersionState::confirmed;
  }
  if (committed.version() > version || is_abandoned(version)) return VersionState::superseded;
  if (memory_failure.flush.version == version && committed.version() < version) {
    return VersionState::failed;
  }
  return has_flush_failed ? VersionState::failed : VersionState::open;
}

const std::string& Watermarks::failure_of(const Version& version) const {
  if (committed.version() >= version) return flush_failure.reason;
  return memory_failure.flush.version == version ? memory_failure.reason : lost_shard.reason;
}

bool Watermarks::is_valid() const {
  const auto is_valid_for = [](const Directory& directory, const Version& version) {
    return directory.is_within(std::min(version.shard_count, shard_count_max), UINT16_MAX);
  };
  return encoding.is_valid() && committed.is_valid() && adoption.source.layout.is_valid() &&
         is_within(parts_written.uncounted, UINT16_MAX) &&
         is_within(history.source_parts.uncounted, UINT16_MAX) &&
         is_valid_for(adoption.heirs, adoption.id.version) &&
         is_valid_for(search_result.holders, search_result.version);
}

void Watermarks::merge(const Watermarks& other) {
  const auto raise = [](auto& mine, const auto& theirs) {
    if (mine < theirs) mine = theirs;
  };
  std::apply(
      [&](auto&... mine) {
        std::apply([&](const auto&... theirs) { (raise(mine, theirs), ...); }, fields(other));
      },
      fields(*this));
}

}  // namespace tocsin::checkpoints
