#pragma once

#include <cstdint>
#include <optional>

#include "agent/children/local_processes.hpp"
#include "agent/protect/checkpoint_cost.hpp"
#include "agent/protect/checkpoint_interval.hpp"

namespace tocsin::agent {

// Measures what each checkpoint of one generation costs this host's processes, and tells the
// CheckpointInterval. The calls come in the order below, and a try that fails begins again.
class CheckpointMeter {
 public:
  CheckpointMeter(const LocalProcesses& processes, CheckpointInterval& interval)
      : processes_(processes), interval_(interval) {}

  void on_parking();
  // The hosts have agreed on whether all have saved.
  void on_saving_decided();
  void on_held() { is_held_ = true; }  // See hold_policy.hpp.
  // The processes have stayed parked until now, for a hold or a loan.
  void extend_pause();
  // A spare has no rank to delay, and must not set the pace.
  void on_confirmed(bool has_ranks, bool halts, bool is_within_hold);
  // The program's rate since then may show that the checkpoint cost more than it had seemed to.
  // Returns whether this was the first call since a confirmation, and so `next_due` may have moved.
  [[nodiscard]] bool revise_cost();
  void forgo_revision() { may_revise_ = false; }

  // These are of the newest checkpoint.
  [[nodiscard]] const CheckpointCost& cost() const { return cost_; }
  [[nodiscard]] bool is_held() const { return is_held_; }
  [[nodiscard]] Instant parked_at() const { return parked_at_; }
  [[nodiscard]] Instant resumed_at() const { return parked_at_ + cost_.pause; }
  // From the first try until the confirmation.
  [[nodiscard]] Duration latency() const { return latency_; }

 private:
  [[nodiscard]] std::uint64_t mean_operations() const;
  // These return what the processes have done since the last call of the second.
  [[nodiscard]] CheckpointCost::Stretch stretch_so_far() const;
  CheckpointCost::Stretch end_stretch();

  const LocalProcesses& processes_;
  CheckpointInterval& interval_;
  CheckpointCost cost_;
  bool is_held_ = false;
  bool may_revise_ = false;
  std::optional<Instant> first_try_;  // Of the checkpoint that is under way.
  Instant parked_at_;
  Duration latency_{};
  Instant stretch_began_ = Clock::now();
  std::uint64_t operations_before_ = 0;  // The mean of the local processes, at that time.
  Duration processor_time_before_{};     // This agent's, as the pause ended.
};

}  // namespace tocsin::agent
