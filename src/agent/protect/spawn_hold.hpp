#pragma once

#include <algorithm>

#include "agent/job/spawner.hpp"
#include "base/event_loop.hpp"

namespace tocsin::agent {

// Holds this host's spawns back from when a checkpoint is due until it is taken. That may be long,
// and may even wait for one of them, so they are let through for most of such a time.
class SpawnHold {
 public:
  SpawnHold(EventLoop& loop, Spawner& spawner)
      : spawner_(spawner), timer_(loop, [this] { set_holding(!is_holding_); }) {}

  void on_due() {
    if (!timer_.running()) set_holding(true);
  }
  void on_taken() {
    is_holding_ = false;
    hold_time_ = {};
    timer_.stop();
    apply();
  }
  void set_parked(bool is_parked) {
    is_parked_ = is_parked;
    apply();
  }

 private:
  static constexpr Duration hold_time_min = 2s;
  static constexpr Duration hold_time_max = 1min;

  void set_holding(bool is_holding) {
    is_holding_ = is_holding;
    // The children that are under way may be slow to start.
    if (is_holding) hold_time_ = std::clamp(2 * hold_time_, hold_time_min, hold_time_max);
    timer_.start(is_holding ? hold_time_ : 3 * hold_time_);
    apply();
  }
  void apply() {
    using enum Spawner::Admission;
    spawner_.admit(is_parked_ ? deferred : is_holding_ ? held : open);
  }

  Spawner& spawner_;
  bool is_holding_ = false;
  bool is_parked_ = false;
  Duration hold_time_{};
  Timer timer_;
};

}  // namespace tocsin::agent
