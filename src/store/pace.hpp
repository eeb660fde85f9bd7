#pragma once

#include <cstdint>
#include <utility>

#include "base/time.hpp"
#include "protocol/checkpoints/watermarks.hpp"

namespace tocsin::store {

// How the job's store is getting on, by this node's clock. Whoever waits for the store goes by this
// instead of a fixed time, since a large checkpoint may take many minutes.
class Pace {
 public:
  // Call it whenever the watermarks may have changed.
  void observe(Instant now, const checkpoints::Watermarks& watermarks) {
    if (std::exchange(work_changes_, watermarks.work_changes) != watermarks.work_changes)
      last_progress_ = now;
    if (std::exchange(on_disk_, watermarks.on_disk) != watermarks.on_disk && on_disk_ == flushing_)
      flush_time_ = now - flush_began_;
    if (std::exchange(flushing_, watermarks.flushing.flush) != watermarks.flushing.flush)
      flush_began_ = now;
  }

  // When a save, a flush or a rebuild that has lasted over a second last moved bytes, on any node.
  [[nodiscard]] Instant last_progress() const { return last_progress_; }
  // How long the newest flush that succeeded took. Zero if there has been none.
  [[nodiscard]] Duration flush_time() const { return flush_time_; }

 private:
  std::uint64_t work_changes_ = 0;
  Instant last_progress_;
  checkpoints::Flush flushing_;
  checkpoints::Flush on_disk_;
  Instant flush_began_;
  Duration flush_time_{};
};

}  // namespace tocsin::store
