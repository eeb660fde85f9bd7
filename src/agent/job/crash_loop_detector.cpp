#include "agent/job/crash_loop_detector.hpp"

#include <fmt/format.h>

#include <csignal>
#include <utility>

namespace tocsin::agent {

std::optional<std::string> CrashLoopDetector::count(Instant now, const ExitRecord& exit_record,
                                                    std::int64_t checkpoint) {
  if (!exit_record.rank) return std::nullopt;
  if (std::exchange(checkpoint_, checkpoint) != checkpoint) records_.clear();
  Record& record = records_.try_emplace(*exit_record.rank, Record{now}).first->second;
  const bool reached_init = exit_record.stage != ExitRecord::Stage::started;

  if (exit_record.job_status() != 128 + SIGKILL && exit_record.job_status() != 128 + SIGTERM) {
    // A replacement that dies before MPI_Init fails its repair, so the program sees that itself.
    if (!reached_init && !is_protected_) return std::nullopt;
    if (++record.crashes < (is_protected_ ? protected_crashes_max : crashes_max))
      return std::nullopt;
    return fmt::format(
        "crashed {} times with no new checkpoint in between.\n"
        "Each {} takes it back to the same bug.",
        record.crashes, is_protected_ ? "rollback" : "repair");
  }

  ++record.kills;
  if (reached_init || is_protected_) ++record.kills_in_a_row;
  const bool is_endless =
      record.kills >= kills_max && now - record.first_death >= kills_tolerated_for;
  if (record.kills_in_a_row < kills_in_a_row_max && !is_endless) return std::nullopt;
  return fmt::format(
      "been killed {} times with no new checkpoint in between.\n"
      "It may need more memory than a node has.",
      record.kills);
}

void CrashLoopDetector::on_survived(std::uint32_t rank) {
  const auto record = records_.find(rank);
  if (record != records_.end()) record->second.kills_in_a_row = 0;
}

bool CrashLoopDetector::pardon(std::uint32_t rank) {
  Record& record = records_.at(rank);
  if (record.was_pardoned) return false;
  record = {.first_death = record.first_death, .was_pardoned = true};
  return true;
}

}  // namespace tocsin::agent
