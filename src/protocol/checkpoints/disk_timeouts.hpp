#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace tocsin::checkpoints {

struct DiskTimeouts {
  // A disk is slow once a task has lasted this long, and stalled once the task has made no
  // progress for this long. The job then goes on without it, if it can.
  Duration slow = 10s;
  // How much longer the job waits for stalled disks that it cannot do without.
  Duration outage = 5min;

  // Replaces `outage` for a job that has finished and has only its last checkpoint to write.
  [[nodiscard]] Duration at_end() const { return std::min(2 * slow, outage); }
};

}  // namespace tocsin::checkpoints
