#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <optional>

#include "base/time.hpp"

namespace tocsin::agent {

// The time from the end of one checkpoint's pause to the next, as --checkpoint-every asks.
class CheckpointInterval {
 public:
  static constexpr double cost_share = 0.015;
  static constexpr Duration automatic_min = 10s;

  // An empty `fixed` means `auto`.
  explicit CheckpointInterval(std::optional<Duration> fixed) : fixed_(fixed) {}

  // `cost` is the time that a checkpoint took from the program.
  void on_measured(Duration cost) { costs_[count_++ % costs_.size()] = cost; }

  // The least of the last few, because noise only adds to a cost, and one stall of a second would
  // otherwise leave the job unprotected for a minute.
  [[nodiscard]] Duration cost() const {
    const std::size_t known = std::clamp<std::size_t>(count_, 1, costs_.size());
    return *std::min_element(costs_.begin(), costs_.begin() + known);
  }
  [[nodiscard]] Duration get() const {
    return fixed_.value_or(
        std::max(automatic_min, std::chrono::duration_cast<Duration>(cost() / cost_share)));
  }

  void on_taken(Instant now) { last_taken_ = now; }
  // A rollback does not begin the interval anew, or faults that came more often would prevent all
  // progress. But the program first gets to run for a part of it.
  [[nodiscard]] Instant next_due(Instant running_since) const {
    return std::max(last_taken_ + get(), running_since + get() / 10);
  }
  [[nodiscard]] bool is_automatic() const { return !fixed_; }

 private:
  std::optional<Duration> fixed_;
  std::array<Duration, 3> costs_{};
  std::size_t count_ = 0;
  Instant last_taken_ = Clock::now();
};

}  // namespace tocsin::agent
