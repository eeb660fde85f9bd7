#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "agent/children/local_processes.hpp"

namespace tocsin::agent {

// Measures the share of the last ten seconds in which this host's busiest process was not waiting
// in MPI. In a coupled job, that is highest on the host that the others wait for (slow_host.hpp).
class BusyGauge {
 public:
  BusyGauge(EventLoop& loop, const LocalProcesses& processes);

  // Empty until some process has run for a few seconds.
  [[nodiscard]] std::optional<std::uint8_t> percent() const;

 private:
  struct Sample {
    Instant taken;
    std::map<ProcessId, Duration> waited;
  };

  void sample();

  const LocalProcesses& processes_;
  Timer timer_;
  std::deque<Sample> samples_;
};

}  // namespace tocsin::agent
