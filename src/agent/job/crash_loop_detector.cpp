#include "agent/job/crash_loop_detector.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <utility>

namespace tocsin::agent {
namespace {

// A program may save what it has just restored, and again at the top of its loop.
constexpr std::uint64_t saves_in_place_max = 2;

// Timing may let one run get slightly further than another before the same fault.
constexpr std::uint64_t collectives_slack = 2;

std::uint64_t distance(std::uint64_t one, std::uint64_t other) {
  return std::max(one, other) - std::min(one, other);
}

bool is_same_point(std::uint64_t collectives, std::uint64_t other) {
  return distance(collectives, other) <= collectives_slack + std::max(collectives, other) / 16;
}

}  // namespace

std::optional<CrashLoopDetector::Verdict> CrashLoopDetector::count(Instant now,
                                                                   const ExitRecord& exit_record,
                                                                   const Checkpoints& checkpoints) {
  // Without protection, only the program itself starts a spawned process again.
  if (!exit_record.rank && !is_protected_) return std::nullopt;
  note(checkpoints);
  const std::uint64_t before = std::exchange(last_collectives_, exit_record.collectives);
  if (deaths_++ == 0 || distance(before, last_collectives_) <= collectives_slack)
    ++deaths_in_place_;
  if (const std::optional<std::string> history = count_for_rank(exit_record)) {
    const char* who = exit_record.rank ? "that rank has" : "spawned processes have";
    return Verdict{fmt::format("{} {}", who, *history), true};
  }
  // A job that shrinks runs out of ranks by itself.
  const bool was_recovered = is_protected_ || exit_record.is_spawned;
  // Kills from outside strike at any point, and may yet stop.
  const bool is_storm = 4 * deaths_in_place_ < 3 * deaths_;
  if (!was_recovered || is_progress_unseen() || recoveries_ < recoveries_max ||
      now - first_recovery_ < (is_storm ? storm_tolerated_for : recoveries_tolerated_for)) {
    return std::nullopt;
  }
  return Verdict{
      fmt::format("it has recovered {} times with no new checkpoint in between.\n"
                  "Some process dies each time. The job may need more memory than its nodes have.",
                  recoveries_)};
}

std::optional<std::string> CrashLoopDetector::count_for_rank(const ExitRecord& exit_record) {
  Record& record = records_[exit_record.rank];
  // Spawned processes that die together are one fault.
  if (!exit_record.rank && std::exchange(record.last_recovery, recoveries_) == recoveries_)
    return std::nullopt;
  const bool is_unseen = is_progress_unseen();
  const bool saves_itself = is_unseen && !checkpoints_.are_relied_on && exit_record.never_restores;
  const std::uint64_t before = std::exchange(record.collectives, exit_record.collectives);
  if (is_unseen && !is_same_point(before, record.collectives))
    record = {.collectives = record.collectives};
  const char* how = is_unseen ? "at the same point" : "with no new checkpoint in between";
  // A replacement that dies before MPI_Init fails its repair, so the program sees that itself.
  const bool counts = exit_record.stage != ExitRecord::Stage::started || is_protected_;

  if (exit_record.job_status() != 128 + SIGKILL && exit_record.job_status() != 128 + SIGTERM) {
    const int limit = is_protected_  ? protected_crashes_max
                      : saves_itself ? self_saving_deaths_max
                      : is_unseen    ? unseen_crashes_max
                                     : crashes_max;
    if (!counts || ++record.crashes < limit) return std::nullopt;
    return fmt::format("crashed {} times {}.\nEach {} leads back to the same bug.", record.crashes,
                       how, is_protected_ ? "rollback" : "repair");
  }

  ++record.kills;
  if (counts && exit_record.rank) ++record.kills_in_a_row;
  const int limit = saves_itself ? self_saving_deaths_max
                    : is_unseen  ? unseen_kills_in_a_row_max
                                 : kills_in_a_row_max;
  if (record.kills_in_a_row < limit) return std::nullopt;
  return fmt::format("been killed {} times {}.\nIt may need more memory than a node has.",
                     record.kills, how);
}

void CrashLoopDetector::on_recovery(Instant now, const Checkpoints& checkpoints) {
  if (!std::exchange(has_new_deaths_, false)) return;
  note(checkpoints);
  if (recoveries_++ == 0) first_recovery_ = now;
}

void CrashLoopDetector::note(const Checkpoints& checkpoints) {
  const Checkpoints before = std::exchange(checkpoints_, checkpoints);
  const std::uint64_t saves = checkpoints.count - before.count;
  if (checkpoints.label_changes == before.label_changes && saves <= saves_in_place_max) {
    has_repeated_label_ |= saves > 0;
    return;
  }
  records_.clear();
  recoveries_ = deaths_ = deaths_in_place_ = 0;
  has_repeated_label_ = false;
}

// If all checkpoints have had one label, nothing tells a new state from the old one saved again.
bool CrashLoopDetector::is_progress_unseen() const {
  return !is_protected_ &&
         (!checkpoints_.are_relied_on || (has_repeated_label_ && checkpoints_.label_changes <= 1));
}

void CrashLoopDetector::on_survived(std::uint32_t rank) {
  const auto record = records_.find(rank);
  if (record != records_.end()) record->second.kills_in_a_row = 0;
}

int CrashLoopDetector::pardon(std::optional<std::uint32_t> rank) {
  Record& record = records_.at(rank);
  record = {.collectives = record.collectives, .pardons = record.pardons + 1};
  return record.pardons;
}

}  // namespace tocsin::agent
