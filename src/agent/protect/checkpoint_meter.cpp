#include "agent/protect/checkpoint_meter.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "agent/waits/operation_counts.hpp"
#include "base/processor_time.hpp"

namespace tocsin::agent {

void CheckpointMeter::on_parking() {
  parked_at_ = Clock::now();
  if (!first_try_) first_try_ = parked_at_;
  cost_.begin_next(end_stretch());
}

void CheckpointMeter::on_saving_decided() {
  is_held_ = false;
  cost_.pause = {};
  extend_pause();
}

void CheckpointMeter::extend_pause() {
  cost_.pause += end_stretch().length;
  processor_time_before_ = processor_time();
}

void CheckpointMeter::on_confirmed(bool has_ranks, bool halts, bool is_within_hold) {
  latency_ = Clock::now() - *std::exchange(first_try_, std::nullopt);
  if (is_within_hold) extend_pause();
  cost_.after = end_stretch();
  if (has_ranks) cost_.store_processor_time = processor_time() - processor_time_before_;
  interval_.on_taken(resumed_at(), cost_.total(), cost_.after.length);
  may_revise_ = !halts;
  if (is_held_) {
    interval_.holds().on_held(is_within_hold);
  } else if (!halts && interval_.is_warm()) {
    interval_.holds().on_unheld(cost_.total(), cost_.pause + cost_.after.length);
  }
}

bool CheckpointMeter::revise_cost() {
  if (!std::exchange(may_revise_, false)) return false;
  CheckpointCost revised = cost_;
  revised.before += stretch_so_far();
  interval_.revise_cost(revised.total());
  return true;
}

std::uint64_t CheckpointMeter::mean_operations() const {
  const OperationCounts counts = count_operations(processes_);
  std::uint64_t sum = 0;
  for (const std::uint64_t count : counts | std::views::values) sum += count;
  return counts.empty() ? 0 : sum / counts.size();
}

CheckpointCost::Stretch CheckpointMeter::stretch_so_far() const {
  // The mean may fall when a process ends or is spawned.
  return {Clock::now() - stretch_began_,
          std::max(mean_operations(), operations_before_) - operations_before_};
}

CheckpointCost::Stretch CheckpointMeter::end_stretch() {
  const CheckpointCost::Stretch stretch = stretch_so_far();
  stretch_began_ += stretch.length;
  operations_before_ = mean_operations();
  return stretch;
}

}  // namespace tocsin::agent
