#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "agent/children/exit_record.hpp"
#include "base/time.hpp"

namespace tocsin::agent {

// Detects a rank that dies repeatedly with no checkpoint in between. Each recovery returns it to
// the same bug, so the job would never end. A replacement starts on the node where the rank died,
// unless that node is excluded, so one node sees all but the first few deaths.
//
// The limits for SIGKILL and SIGTERM are higher than for crashes, because somebody may be killing
// ranks at random. A rank that is killed at random sometimes survives the death of another rank,
// whereas one that always runs out of memory at the same point does not.
class CrashLoopDetector {
 public:
  static constexpr int crashes_max = 10;
  // A rollback repeats the work of all ranks, and repeats it exactly.
  static constexpr int protected_crashes_max = 5;
  static constexpr int kills_in_a_row_max = 20;
  // For kills that hit different ranks, but still prevent all progress.
  static constexpr int kills_max = 200;
  static constexpr Duration kills_tolerated_for = 1min;

  explicit CrashLoopDetector(bool is_protected = false) : is_protected_(is_protected) {}

  // If the job should end, returns text that completes "That rank has ...". `checkpoint` is the
  // label of the newest confirmed checkpoint.
  [[nodiscard]] std::optional<std::string> count(Instant now, const ExitRecord& exit_record,
                                                 std::int64_t checkpoint);
  // The rank was alive when the job agreed on the death of another.
  void on_survived(std::uint32_t rank);
  // Starts the rank's count again, so that it can be tried on another host. False the second time.
  [[nodiscard]] bool pardon(std::uint32_t rank);

 private:
  struct Record {
    Instant first_death;
    int crashes = 0;
    int kills = 0;
    int kills_in_a_row = 0;
    bool was_pardoned = false;
  };

  bool is_protected_;
  std::int64_t checkpoint_ = 0;
  std::map<std::uint32_t, Record> records_;  // By rank, since that checkpoint.
};

}  // namespace tocsin::agent
