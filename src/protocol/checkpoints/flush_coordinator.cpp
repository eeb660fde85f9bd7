#include "protocol/checkpoints/flush_coordinator.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "protocol/checkpoints/hand_over.hpp"
#include "protocol/checkpoints/lack_of_room.hpp"
#include "protocol/checkpoints/memory_coordinator.hpp"

namespace tocsin::checkpoints {
namespace {

// A pause follows each flush, and versions are skipped, so that even a slow disk is mostly idle.
constexpr int pause_per_flush_time = 20;
constexpr Duration pause_max = 60s;
// A job that has room for one version takes no checkpoint during a flush, so it has no such limit.
constexpr int pause_per_flush_time_min_if_short = 10;

// A version whose flush has failed is tried again after this long, and then at doubling intervals.
constexpr Duration retry_pause_min = 4s;
constexpr Duration retry_pause_max = 10min;

// A large checkpoint makes every disk slow. So a disk is left out only when it has taken this many
// times as long as the others needed to cover every shard.
constexpr int straggler_factor = 3;

std::string name_disks(const std::vector<SlowDisk>& disks) {
  const auto first = index_of(std::ranges::min(disks, {}, &SlowDisk::node).node);
  if (disks.size() == 1) return fmt::format("the disk of node {}", first);
  return fmt::format("the disks of node {} and {} more", first, disks.size() - 1);
}

std::string describe_minority(const FoundFlush& previous) {
  return fmt::format(
      "the disks that are left hold only {0} of the {1} parts of checkpoint {2}, so a job on the "
      "others could take that for the newest. If those will never be used again, remove "
      "version-{2}.*/written-{1} in the folder on every node that is left",
      previous.counted_parts(), previous.parts_written, previous.flush.version.label);
}

PartCount count_parts(const FlushProgress& job, const Leavers& leavers) {
  ShardRanges uncounted;
  const auto leave_out = [&](NodeId node) {
    const auto seat = static_cast<std::uint32_t>(index_of(node));
    uncounted.push_back({seat, seat});
  };
  std::ranges::for_each(job.slow_disks, leave_out, &SlowDisk::node);
  std::ranges::for_each(job.failed, leave_out);
  std::ranges::for_each(leavers, leave_out, &Leaver::node);
  const auto count =
      std::ranges::count_if(job.written, [&](NodeId node) { return !has_node(leavers, node); });
  return {job.flush, static_cast<std::uint32_t>(count), unite(std::move(uncounted), {})};
}

// A resume needs most of the counted parts, and their parity makes up for two.
std::uint32_t count_spare_disks(const FlushProgress& job, const PartCount& parts) {
  if (!job.slow_disks.empty() || !job.failed.empty() || parts.count == 0) return 0;
  return std::min<std::uint32_t>(parity_count_max, (parts.count - 1) / 2);
}

// The leavers that a flush would not count, if it began now.
Leavers leavers_of_next_flush(const RootStep& step) {
  return depends_on_leaver(step, step.watermarks.committed) ? Leavers() : step.leavers;
}

// Whether the version on disk counts on the own disk of a node that has handed over, or does not
// count on that of one which has stayed after all.
bool counts_wrong_disks(const RootStep& step) {
  const Writers& writers = step.watermarks.writers;
  const auto has_stayed = [&](const Leaver& leaver) {
    return step.view.is_live(leaver.node) && !has_node(step.leavers, leaver.node);
  };
  return (!leavers_of_next_flush(step).empty() && disk_depends_on_leaver(step)) ||
         (!writers.share_folder && std::ranges::any_of(writers.leavers, has_stayed));
}

// Returns false if the version needs a flush. One that is whole in a shared folder does not, and a
// smaller job's flush would replace it with one that has less parity.
bool keep_source(RootStep& step) {
  Watermarks& watermarks = step.watermarks;
  const Flush& source = watermarks.history.source;
  if (watermarks.history.source_check_view != step.view.number() || watermarks.flushing.flush ||
      source.version != watermarks.committed.version() ||
      step.job.source_check == SourceCheck::failed) {
    return false;
  }
  if (step.job.source_check == SourceCheck::pending || watermarks.is_recording()) return true;
  watermarks.on_disk = source;
  watermarks.writers = {source, step.view.number(),
                        static_cast<std::uint32_t>(step.view.node_count()), true};
  step.log(source.version, "on_disk", "every byte of it has been read back from the shared folder");
  return true;
}

// What was lost with a node may be impossible to make again, and the flush can then not begin. Fail
// it, if a rank is waiting.
void fail_if_beyond_repair(RootStep& step) {
  Watermarks& watermarks = step.watermarks;
  const Version& version = watermarks.committed.version();
  if (watermarks.flush_requested != version) return;
  const Flush& retried = watermarks.retry_requested;
  const Flush unbegun{version, retried.version == version ? retried.begun + 1 : 0};
  if (watermarks.memory_failure.flush.version >= version)
    watermarks.merge({.flush_failure = {unbegun, watermarks.memory_failure.reason}});
  const DecisionId& adoption = watermarks.adoption.id;
  if (step.job.failed_adoption == adoption && adoption.version == version &&
      adoption.view == step.view.number() && !watermarks.is_searching() &&
      !is_complete(step.job, version)) {
    watermarks.merge({.flush_failure = {unbegun, "one of its shards cannot be rebuilt"}});
  }
}

// Returns whether that frees any room.
bool give_up_aged(Watermarks& watermarks) {
  const std::size_t count = watermarks.kept_flushes().size();
  watermarks.merge({.aged_floor = watermarks.flushing.flush.version.stamp + 1});
  return watermarks.kept_flushes().size() < count;
}

}  // namespace

void FlushCoordinator::step(RootStep& step) {
  const std::vector<SlowDisk>& slow_disks = step.job.flush.slow_disks;
  if (std::exchange(slow_disks_, slow_disks) != slow_disks) slow_disks_since_ = step.now;
  step.watermarks.merge({.written_settled = step.job.written});
  if (began_) continue_flush(step);
  if (!began_) begin_flush(step);
}

void FlushCoordinator::continue_flush(RootStep& step) {
  Watermarks& watermarks = step.watermarks;
  const FlushProgress& job = step.job.flush;
  const auto [flush, layout, leavers] = watermarks.flushing;
  if (layout.view != step.view.number()) return began_.reset();
  // Once it had a commit record, the next flush could not do without the leavers' disks.
  if (watermarks.written != flush && !std::ranges::includes(leavers, leavers_of_next_flush(step)))
    return began_.reset();
  if (job.flush != flush) return;
  if (job.failure == gave_way && watermarks.written != flush) return began_.reset();
  if (is_lack_of_room(job.failure) && give_up_aged(watermarks)) return began_.reset();

  Duration taken = step.now - *began_;
  if (has_failed(step)) {
    // Nodes remove the folder only once they see this, so the errors that the removal causes cannot
    // replace the original one.
    watermarks.merge({.flush_failure = {flush, job.failure}});
  } else if (job.stage != FlushStage::begun && job.slow_disks.empty() &&
             job.find_minority() != nullptr) {
    watermarks.merge({.flush_failure = {flush, describe_minority(*job.find_minority())}});
  } else if (!may_advance(step)) {
    give_up_if_stalled(step);
  } else if (job.stage == FlushStage::recorded) {
    watermarks.on_disk = flush;
    watermarks.writers = {
        flush,         layout.view, static_cast<std::uint32_t>(step.view.node_count()),
        job.is_shared, leavers,     count_spare_disks(job, watermarks.parts_written)};
    std::string cause = "every node has synced its file";
    if (!job.slow_disks.empty()) {
      cause = fmt::format("{} took too long, and the others have every shard",
                          name_disks(job.slow_disks));
      taken = *time_to_cover_;
    }
    if (!job.failed.empty()) cause = job.failure + ", and the other disks have every shard";
    if (!job.slow_disks.empty() || !job.failed.empty()) watermarks.degraded = {flush, cause};
    step.log(flush.version, "on_disk", std::move(cause));
  } else if (watermarks.written != flush) {
    watermarks.written = flush;
    watermarks.parts_written = count_parts(job, leavers);
  }

  if (watermarks.flush_failure.flush == flush) {
    step.log(flush.version, "failed", watermarks.flush_failure.reason);
  } else if (watermarks.on_disk != flush) {
    return;
  }
  pause_until_ = step.now + std::min(pause_max, taken * pause_per_flush_time);
  if (watermarks.is_short_of_memory)
    pause_until_ = std::max(pause_until_, step.now + taken * pause_per_flush_time_min_if_short);
  retry_pause_ = std::clamp(2 * retry_pause_, retry_pause_min, retry_pause_max);
  retry_at_ = std::max(pause_until_, step.now + retry_pause_);
  began_.reset();
}

// A flush goes round one disk that fails, or a minority, if the others can restore every shard.
bool FlushCoordinator::has_failed(const RootStep& step) const {
  const FlushProgress& job = step.job.flush;
  if (job.failed.empty()) return false;
  const std::set<NodeId> failed(job.failed.begin(), job.failed.end());
  const auto remains = [&](NodeId node) {
    return step.view.is_live(node) && !failed.contains(node);
  };
  return job.is_hopeless || (failed.size() > 1 && 2 * failed.size() >= step.view.live().size()) ||
         !sets_->can_restore(remains);
}

bool FlushCoordinator::may_advance(RootStep& step) {
  const FlushProgress& job = step.job.flush;
  const std::set<NodeId> written(job.written.begin(), job.written.end());
  const bool is_covered = job.find_minority() == nullptr &&
                          sets_->can_restore([&](NodeId node) { return written.contains(node); });
  time_to_cover_ =
      is_covered ? std::optional(time_to_cover_.value_or(step.now - *began_)) : std::nullopt;
  if (job.stage == FlushStage::begun || !is_covered) return false;
  if (job.slow_disks.empty()) return true;

  const Instant deadline = *began_ + *time_to_cover_ * straggler_factor;
  if (step.now < deadline) step.wake_at(deadline);
  return step.now >= deadline;
}

// A disk that is slow but makes progress is waited for without limit.
void FlushCoordinator::give_up_if_stalled(RootStep& step) {
  const FlushProgress& job = step.job.flush;
  if (job.stage == FlushStage::begun || time_to_cover_ || job.slow_disks.empty() ||
      !std::ranges::all_of(job.slow_disks, &SlowDisk::is_stalled)) {
    return;
  }
  const bool is_last = step.watermarks.last >= job.flush.version;
  const Instant deadline = slow_disks_since_ + (is_last ? timeouts_.at_end() : timeouts_.outage);
  if (step.now < deadline) return step.wake_at(deadline);
  step.watermarks.merge(
      {.flush_failure = {job.flush,
                         fmt::format("{} did not answer for {} s", name_disks(job.slow_disks),
                                     (step.now - slow_disks_since_ + timeouts_.slow) / 1s)}});
}

Instant FlushCoordinator::next_flush_time(const RootStep& step) const {
  const Watermarks& watermarks = step.watermarks;
  const Version& version = watermarks.committed.version();
  const Flush& failed = watermarks.flush_failure.flush;
  if (watermarks.writers.are_outdated(step.view) &&
      watermarks.flushing.layout.view < step.view.number())
    return step.now;
  if (counts_wrong_disks(step) && watermarks.flushing.leavers != leavers_of_next_flush(step))
    return step.now;
  if (failed.version == version && failed == watermarks.flushing.flush)
    return watermarks.retry_requested == failed ? step.now : retry_at_;
  return watermarks.flush_requested >= version ? step.now : pause_until_;
}

void FlushCoordinator::begin_flush(RootStep& step) {
  Watermarks& watermarks = step.watermarks;
  const Layout& layout = watermarks.committed;
  const Version& version = layout.version();
  if (version < std::max(watermarks.on_disk, watermarks.flush_failure.flush).version) return;
  if (version == watermarks.on_disk.version && !watermarks.writers.are_outdated(step.view) &&
      !counts_wrong_disks(step))
    return;
  if (watermarks.folder.empty() || watermarks.history.voids(version)) return;
  if (watermarks.history_settled < watermarks.history.revision) return;
  if (keep_source(step)) return;
  if (const Instant due = next_flush_time(step); step.now < due) return step.wake_at(due);
  if (!is_fully_redundant(step)) return fail_if_beyond_repair(step);

  if (version != watermarks.flush_failure.flush.version) retry_pause_ = {};
  const Stamp begun =
      std::max({step.time_of_day, watermarks.flushing.flush.begun + 1,
                watermarks.flush_failure.flush.begun + 1, watermarks.history.newest().next});
  watermarks.flushing = {{version, begun}, layout.id, leavers_of_next_flush(step)};
  watermarks.fallbacks = choose_fallbacks(watermarks);
  if (const Flush& last = watermarks.newest_on_disk(); last && last.version < version)
    watermarks.aged = choose_aged(watermarks, last, begun);
  began_ = step.now;
  sets_.emplace(layout);
  time_to_cover_.reset();
}

}  // namespace tocsin::checkpoints
