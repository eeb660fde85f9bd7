#pragma once

#include <optional>
#include <vector>

#include "protocol/checkpoints/disk_timeouts.hpp"
#include "protocol/checkpoints/root.hpp"

namespace tocsin::checkpoints {

// The FlushProgress::failure of a node that has stopped writing, because a newer version needs the
// memory. It is no failure of the disk, so the root begins a flush of that version at once.
inline constexpr const char* gave_way = "a newer checkpoint needed the memory";

// The root's decisions about writing the committed version to disk. A flush needs every node except
// those whose disks are slow or fail. It can complete without them once every shard can be read or
// rebuilt from what the others have written.
//
// Every flush writes the whole version. The same version is flushed again by a job that has resumed
// from it, unless it passes the SourceCheck; after a flush that failed; once the job has lost or
// gained a disk; and before it loses one by choice (hand_over.hpp).
class FlushCoordinator {
 public:
  explicit FlushCoordinator(const DiskTimeouts& timeouts) : timeouts_(timeouts) {}

  void step(RootStep& step);

 private:
  void continue_flush(RootStep& step);
  [[nodiscard]] bool has_failed(const RootStep& step) const;
  [[nodiscard]] bool may_advance(RootStep& step);
  void give_up_if_stalled(RootStep& step);
  [[nodiscard]] Instant next_flush_time(const RootStep& step) const;
  void begin_flush(RootStep& step);

  DiskTimeouts timeouts_;
  std::optional<Instant> began_;
  std::optional<ParitySets> sets_;  // Of the layout that is being flushed.
  // How long this flush took to get enough onto the disks to restore every shard.
  std::optional<Duration> time_to_cover_;
  Instant pause_until_{};
  Duration retry_pause_{};
  Instant retry_at_{};  // Replaces `pause_until_` for a version whose flush has failed.
  std::vector<SlowDisk> slow_disks_;
  Instant slow_disks_since_{};
};

}  // namespace tocsin::checkpoints
