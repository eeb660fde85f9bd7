#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "agent/protect/fault_history.hpp"
#include "agent/protect/hold_policy.hpp"
#include "base/time.hpp"

namespace tocsin::agent {

// The time from the end of one checkpoint's pause to the next, as --checkpoint-every asks.
//
// For `auto` it is the shortest of these, where a checkpoint costs C and a fault comes every M:
//
//   C / 1.5%          what a job spends while it has seen no fault
//   the job's age     since nothing is known yet of its hosts. It spends up to 5% on these early
//                     checkpoints, and makes up for them with longer intervals afterwards
//   sqrt(2 C M) - C   Daly's first-order optimum, once the run has seen a fault, in any of its jobs
//
// The first two are at least 10 s, and leave the store idle for half of the time. C is measured
// against the program's rate in that half.
//
// See journal/checkpoint-interval.md.
class CheckpointInterval {
 public:
  // An empty `fixed` means `auto`.
  CheckpointInterval(std::optional<Duration> fixed, Instant now)
      : fixed_(fixed), began_(now), last_taken_(now), faults_(now) {}

  // A checkpoint whose pause ended at `resumed` has taken `cost` from the program, and was
  // confirmed `confirming` later.
  void on_taken(Instant resumed, Duration cost, Duration confirming = {});
  // Replaces that cost with a better estimate.
  void revise_cost(Duration cost) { costs_.back() = cost; }
  // A fault has caused a rollback.
  void on_fault(Instant now) { faults_.add(now); }
  // The job resumes from a checkpoint that has this record. If the last job was not stopped, then
  // its end has lost work too, and counts as a fault.
  void on_resumed(Instant now, const FaultHistory::Record& stored, bool was_stopped);
  // A host that has joined learns of earlier faults from the others, in the vote on a checkpoint.
  // It would otherwise hold them to its longer interval, so until then it has the shortest.
  void on_joined() { has_yet_to_hear_ = true; }
  [[nodiscard]] FaultHistory::Record fault_record(Instant now) const { return faults_.record(now); }
  void on_heard(Instant now, const FaultHistory::Record& of_other_host);

  // Whether the newest checkpoint came after the first three, which cost more: they take fresh
  // memory, and make the still segments.
  [[nodiscard]] bool is_warm() const { return taken_ > cold_count; }
  // The median of the last three, so that one stall does not leave the job long unprotected.
  [[nodiscard]] Duration cost() const;
  [[nodiscard]] Duration get(Instant now) const;
  // For processes that have run since then, after a checkpoint or a rollback.
  [[nodiscard]] Instant next_due(Instant running_since) const;
  [[nodiscard]] bool is_automatic() const { return !fixed_; }

  // See HoldPolicy::pause_max.
  [[nodiscard]] Duration pause_max(Instant now) const {
    return fixed_ ? Duration{} : holds_.pause_max(faults_.between_faults(now));
  }
  [[nodiscard]] HoldPolicy& holds() { return holds_; }

 private:
  static constexpr std::uint64_t cold_count = 3;

  // What the next checkpoint is likely to cost.
  [[nodiscard]] Duration next_cost() const;

  std::optional<Duration> fixed_;
  Instant began_;
  Instant last_taken_;
  std::uint64_t taken_ = 0;
  std::deque<Duration> costs_;
  Duration confirming_{};
  Duration overspent_{};  // Beyond 1.5% of the job's age.
  bool has_yet_to_hear_ = false;
  FaultHistory faults_;
  HoldPolicy holds_;
};

}  // namespace tocsin::agent
