#pragma once

#include <optional>

#include "agent/protect/obstacle.hpp"
#include "base/wait_registry.hpp"

namespace tocsin::agent {

// Tells an obstacle that comes and goes from one that is there to stay.
//
// Time alone cannot: a program may wait minutes in system() for a command, and the last checkpoint
// covers it meanwhile. But one that goes on calling MPI with the same child or socket has made that
// part of its state.
class ObstacleHistory {
 public:
  static constexpr Duration lasting = 5s;

  explicit ObstacleHistory(WaitRegistry& waits) : waits_(waits) {}

  // Returns whether the job should give up.
  [[nodiscard]] bool add(const Obstacle& obstacle, Instant now) {
    if (!wait_) {
      wait_ = waits_.add(WaitKind::program, "a chance to take a checkpoint: " + obstacle.text, now);
    }
    const bool is_kept =
        last_ && last_->text == obstacle.text && last_->activity != obstacle.activity;
    if (!is_kept) kept_since_ = now;
    last_ = obstacle;
    return !obstacle.may_pass || now - kept_since_ >= lasting;
  }
  void clear() {
    last_.reset();
    wait_.reset();
  }

 private:
  WaitRegistry& waits_;
  WaitRegistry::Registration wait_;
  std::optional<Obstacle> last_;
  Instant kept_since_;
};

}  // namespace tocsin::agent
