#include "progress.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>

namespace flood {

using namespace std::chrono_literals;

void Progress::on_step(std::int64_t step, double storm_seconds) {
  const Clock::duration elapsed = Clock::now() - start_;
  if (elapsed < next_report_) return;
  next_report_ = elapsed + std::clamp<Clock::duration>(elapsed / 10, 1s, 1min);

  const auto left = elapsed / (step - first_step_) * (steps_ - step) / 1s;
  fmt::print("step {} of {}, {:.1f} h into the storm, {}:{:02}:{:02} left\n", step, steps_,
             storm_seconds / 3600, left / 3600, left / 60 % 60, left % 60);
  std::fflush(stdout);
}

}  // namespace flood
