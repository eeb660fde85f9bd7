#include "protocol/paths/loss_meter.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/paths/thresholds.hpp"

namespace tocsin::protocol {

bool LossMeter::Count::exceeds(int expected, int deviations) const {
  const double share = expected / 100.0;
  return lost > sent * share + deviations * std::sqrt(sent * share * (1 - share));
}

bool LossMeter::TailDrop::shows_overflow() const {
  return excess > thresholds::tail_drop_deviations * std::sqrt(variance);
}

void LossMeter::on_probe(Instant now, const LossProbe& probe) {
  if (probe.index >= probe.train_length || probe.train_length > LossProbe::train_length_max) return;
  const auto train = trains_.try_emplace(probe.stamp.round, Train{now, probe.train_length}).first;
  if (probe.index < train->second.length) train->second.arrived.set(probe.index);

  const auto trains_max = static_cast<std::size_t>((window_ + 1s) / thresholds::round);
  if (trains_.size() > trains_max) trains_.erase(trains_.begin());
}

LossRate LossMeter::rate(Instant now) const {
  int sustained = has_clean_interval(now) ? 0 : 100;
  const Duration third = window_ / 3;
  const auto include_third_until = [&](Instant end) {
    const Count part = last_third(end);
    sustained = std::min(sustained, part.sent < thresholds::samples_min ? 0 : part.percent());
  };
  for (const Instant end : {now, now - third, now - 2 * third}) include_third_until(end);
  // The idle time at the end of a hold would otherwise be split between two thirds as they move on.
  if (last_held_ >= now - 2 * third) include_third_until(last_held_);
  return {static_cast<std::uint8_t>(total(now).percent()), static_cast<std::uint8_t>(sustained)};
}

LossMeter::TailDrop LossMeter::tail_drop(Instant now) const {
  const Instant end = now - thresholds::train_spread_max;
  TailDrop sum;
  double expected = 0;
  double head_squares = 0;
  for (const auto& [round, train] : trains_) {
    if (train.first_arrival < end - window_ || train.first_arrival >= end) continue;
    const auto arrived = static_cast<int>(train.arrived.count());
    if (arrived == train.length || train.length % 2 != 0) continue;
    const int excess = arrived - 2 * static_cast<int>((train.arrived >> train.length / 2).count());
    // The number in one half is hypergeometric, if each probe is lost by itself.
    const double variance = arrived * (train.length - arrived) / (train.length - 1.0);
    if (train.first_arrival >= end - window_ / 3) sum.add({excess, variance});
    expected += variance;
    if (excess < 0) head_squares += excess * excess;
  }
  // Losses in bursts vary more. Half of that shows in trains that lost their heads, as none does
  // to a queue.
  if (2 * head_squares > expected) sum.variance *= 2 * head_squares / expected;
  return sum;
}

// Promise 6 tolerates faults that recur after a second without any, which holds three whole trains.
// At a loss of 25%, three in a row arrive complete once in a million times.
bool LossMeter::has_clean_interval(Instant now) const {
  int complete_in_a_row = 0;
  for (const auto& [round, train] : trains_) {
    if (train.first_arrival < now - thresholds::train_spread_max - window_) continue;
    const bool is_complete = static_cast<int>(train.arrived.count()) == train.length;
    complete_in_a_row = is_complete ? complete_in_a_row + 1 : 0;
    if (complete_in_a_row == 3) return true;
  }
  return false;
}

LossMeter::Count LossMeter::count(Instant end, Duration length) const {
  const Instant start = end - thresholds::train_spread_max - length;
  Count sum;
  for (const auto& [round, train] : trains_) {
    if (train.first_arrival < start || train.first_arrival >= start + length) continue;
    sum.sent += train.length;
    sum.lost += train.length - static_cast<int>(train.arrived.count());
  }
  return sum;
}

}  // namespace tocsin::protocol
