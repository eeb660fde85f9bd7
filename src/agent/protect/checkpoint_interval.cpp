#include "agent/protect/checkpoint_interval.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tocsin::agent {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double quiet_cost_share = 0.015;
constexpr double early_cost_share = 0.05;
constexpr Seconds quiet_interval_min = 10s;
constexpr Seconds interval_min = 1s;
constexpr std::size_t costs_kept = 3;

}  // namespace

void CheckpointInterval::on_taken(Instant resumed, Duration cost, Duration confirming) {
  const Duration elapsed = resumed - std::exchange(last_taken_, resumed);
  confirming_ = confirming;
  ++taken_;
  costs_.push_back(cost);
  if (costs_.size() > costs_kept) costs_.pop_front();
  // The early checkpoints stay within this limit. Those of a time of faults are not made up for.
  overspent_ = std::clamp(
      overspent_ + this->cost() - std::chrono::round<Duration>(elapsed * quiet_cost_share), {},
      3 * this->cost());
}

void CheckpointInterval::on_resumed(Instant now, const FaultHistory::Record& stored,
                                    bool was_stopped) {
  FaultHistory earlier(now);
  earlier.merge(now, stored);
  if (!was_stopped) earlier.add(now);
  faults_.merge(now, earlier.record(now));
}

void CheckpointInterval::on_heard(Instant now, const FaultHistory::Record& of_other_host) {
  has_yet_to_hear_ = false;
  faults_.merge(now, of_other_host);
}

Duration CheckpointInterval::cost() const {
  if (costs_.empty()) return {};
  std::deque<Duration> sorted = costs_;
  std::ranges::sort(sorted);
  return sorted[(sorted.size() - 1) / 2];
}

Duration CheckpointInterval::next_cost() const {
  const bool has_cold_cost = !costs_.empty() && taken_ < cold_count + costs_kept;
  return has_cold_cost ? std::ranges::min(costs_) : cost();
}

Duration CheckpointInterval::get(Instant now) const {
  if (fixed_) return *fixed_;
  if (has_yet_to_hear_) return std::chrono::round<Duration>(interval_min);
  const Seconds each = cost();
  const Seconds thrifty = (each + std::min<Seconds>(overspent_, each)) / quiet_cost_share;
  const Seconds early = std::max<Seconds>(now - began_, each / early_cost_share);
  Seconds interval =
      std::max<Seconds>({std::min(thrifty, early), quiet_interval_min, 2 * confirming_});
  if (const std::optional<Seconds> mean = faults_.between_faults(now)) {
    const Seconds next = next_cost();
    const Seconds optimum = Seconds(std::sqrt(2 * next.count() * mean->count())) - next;
    interval = std::clamp(optimum, interval_min, interval);
  }
  return std::chrono::round<Duration>(interval);
}

// A rollback does not begin a fixed interval anew, or faults that came more often would prevent all
// progress. But the program first gets to run for a part of it. The automatic one is at most half
// of the time between faults.
Instant CheckpointInterval::next_due(Instant running_since) const {
  if (!fixed_) return running_since + get(running_since);
  if (has_yet_to_hear_) return running_since + *fixed_ / 10;
  return std::max(last_taken_ + *fixed_, running_since + *fixed_ / 10);
}

}  // namespace tocsin::agent
