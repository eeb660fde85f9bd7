#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/time.hpp"

namespace tocsin::mpi {

// The clock of MPI_Wtime. It is the host's monotonic clock, plus an offset that keeps it from going
// back when the process is restored on a host that was booted at another time.
class JobClock {
 public:
  struct Reading {
    Duration time;
    std::int64_t wall_clock_ns = 0;
  };

  [[nodiscard]] Duration now() const {
    // The thread may be saved between the two readings, and go on with another offset.
    while (true) {
      const Duration offset = offset_;
      const Duration time = Clock::now().time_since_epoch();
      if (offset == offset_.load()) return time + offset;
    }
  }
  [[nodiscard]] Reading read() const { return {now(), wall_clock_ns()}; }

  // Counts the time since `saved` too, as far as the hosts' wall clocks can tell it.
  void resume_from(Reading saved) {
    const Duration gap = std::chrono::nanoseconds(wall_clock_ns() - saved.wall_clock_ns);
    offset_ = saved.time + std::max(gap, Duration::zero()) - Clock::now().time_since_epoch();
  }

 private:
  std::atomic<Duration> offset_{};
};

inline constinit JobClock job_clock;

}  // namespace tocsin::mpi
