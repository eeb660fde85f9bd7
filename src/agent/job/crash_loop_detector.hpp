#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "agent/children/exit_record.hpp"
#include "base/time.hpp"

namespace tocsin::agent {

// Detects deaths that every recovery leads back to, so that the job would never end. A replacement
// starts on the node where its rank died, unless that node is excluded, so one node sees all but
// the first few deaths of a rank. And every node counts the whole job's recoveries.
//
//   one rank, with no new checkpoint       10 crashes (5 under --protect), or 20 kills in a row
//   any processes, with no new checkpoint  200 recoveries, over a minute if the deaths come at one
//                                          point, and otherwise over ten
//   one rank, if progress cannot be seen   50 crashes, or 200 kills in a row, at the same point
//   the same, with its own checkpoints     400 of either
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
  static constexpr int recoveries_max = 200;
  static constexpr Duration recoveries_tolerated_for = 1min;
  static constexpr Duration storm_tolerated_for = 10min;
  static constexpr int unseen_crashes_max = 50;
  static constexpr int unseen_kills_in_a_row_max = 200;
  // Such a program may be getting on between deaths that come at a steady rate, as from a leak.
  static constexpr int self_saving_deaths_max = 400;
  // More than there can be halvings of the hosts (see protocol::Exclusions).
  static constexpr int pardons_max = 20;

  // What this node knows of the job's checkpoints.
  struct Checkpoints {
    bool are_relied_on = true;  // Otherwise the program may be writing its own.
    std::uint64_t count = 0;    // Of those confirmed.
    std::uint64_t label_changes = 0;
  };

  struct Verdict {
    std::string reason;             // Completes "The job stopped because ...".
    bool follows_one_rank = false;  // Then the fault may yet be this host's.
  };

  explicit CrashLoopDetector(bool is_protected = false) : is_protected_(is_protected) {}

  // For a death on this node. Returns a verdict if the job should end.
  [[nodiscard]] std::optional<Verdict> count(Instant now, const ExitRecord& exit_record,
                                             const Checkpoints& checkpoints);
  // A process has died on any node.
  void on_death_notice() { has_new_deaths_ = true; }
  // The job has been rolled back, or its ranks have agreed on who is dead.
  void on_recovery(Instant now, const Checkpoints& checkpoints);
  // The rank was alive when the job agreed on the death of another.
  void on_survived(std::uint32_t rank);
  // Starts the rank's count again, so that it can be tried on another host. Returns how often that
  // has been done.
  [[nodiscard]] int pardon(std::optional<std::uint32_t> rank);

 private:
  struct Record {
    int crashes = 0;
    int kills = 0;
    int kills_in_a_row = 0;
    std::uint64_t collectives = 0;  // That the last process had completed.
    int pardons = 0;
    int last_recovery = -1;  // The value of `recoveries_` at the last death.
  };

  void note(const Checkpoints& checkpoints);
  [[nodiscard]] bool is_progress_unseen() const;
  [[nodiscard]] std::optional<std::string> count_for_rank(const ExitRecord& exit_record);

  bool is_protected_;
  Checkpoints checkpoints_;
  bool has_new_deaths_ = false;

  // Since the job last made progress. Spawned processes share one record.
  std::map<std::optional<std::uint32_t>, Record> records_;
  int recoveries_ = 0;
  Instant first_recovery_;
  bool has_repeated_label_ = false;
  int deaths_ = 0;
  int deaths_in_place_ = 0;  // After as many collectives as the death before.
  std::uint64_t last_collectives_ = 0;
};

}  // namespace tocsin::agent
