#pragma once

#include <map>
#include <optional>

#include "agent/children/local_processes.hpp"
#include "base/time.hpp"

namespace tocsin::agent {

// This host's part in telling whether a checkpoint would save a deadlock. Such a checkpoint would
// replace the last one from which the job can still finish, so it is put off.
//
// Before each try, every host says whether its processes are all asleep in MPI calls. If that holds
// for the whole job, messages may still be in flight. So the try is repeated, until some host sees
// that data has moved or a thread has computed. A job that gets on is delayed by one retry, and a
// deadlock is never saved, however recently it began.
class DeadlockCheck {
 public:
  // Whether every process sleeps in an MPI call, and none has got on since the first call after
  // `reset`. True for a host without processes.
  [[nodiscard]] bool is_blocked(const LocalProcesses& processes);
  // Call it when some host has not been blocked.
  void reset() { first_.reset(); }

 private:
  struct Sample {
    Instant taken = Clock::now();
    std::map<ProcessId, Instant> blocked_since;
    std::map<ProcessId, Duration> processor_time;
  };

  std::optional<Sample> first_;
};

}  // namespace tocsin::agent
