#pragma once

#include <csignal>
#include <cstdint>
#include <map>

#include "agent/children/fate.hpp"

namespace tocsin::agent {

// Notices a rank that crashes again and again with no checkpoint in between. Each repair takes it
// back to the same bug, and the job would never end. A replacement starts on the node where the
// rank died, so that node sees them all.
class Relapses {
 public:
  static constexpr int limit = 10;

  // True if that was the last straw. `checkpoint` is the label of the newest that is confirmed.
  [[nodiscard]] bool count(const Fate& fate, std::int64_t checkpoint) {
    const bool came_from_outside =
        fate.job_status() == 128 + SIGKILL || fate.job_status() == 128 + SIGTERM;
    // One that never reached MPI_Init has made its repair fail, which the program is told.
    if (!fate.rank || came_from_outside || fate.stage == Fate::Stage::started) return false;
    if (checkpoint != checkpoint_) crashes_.clear();
    checkpoint_ = checkpoint;
    return ++crashes_[*fate.rank] == limit;
  }

 private:
  std::int64_t checkpoint_ = 0;
  std::map<std::uint32_t, int> crashes_;  // By rank, since that checkpoint.
};

}  // namespace tocsin::agent
