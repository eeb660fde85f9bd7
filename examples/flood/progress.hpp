#pragma once

#include <chrono>
#include <cstdint>

namespace flood {

// Prints how far the run has come and how long it has left, at a pace that suits its length.
class Progress {
 public:
  Progress(std::int64_t first_step, std::int64_t steps) : first_step_(first_step), steps_(steps) {}

  void on_step(std::int64_t step, double storm_seconds);

 private:
  using Clock = std::chrono::steady_clock;

  std::int64_t first_step_;
  std::int64_t steps_;
  Clock::time_point start_ = Clock::now();
  Clock::duration next_report_ = std::chrono::seconds(1);
};

}  // namespace flood
