#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <utility>

namespace tocsin::store {

// A time, counted in versions, in which a node keeps less in memory than it seems to have room for,
// because that has just gone wrong. The cause may have passed, so the first is short. Each one
// doubles the next, and each version without one shortens the next again. All calls are
// thread-safe.
class Setback {
 public:
  static constexpr std::uint64_t length_min = 4;
  static constexpr std::uint64_t rollback_factor = 64;

  void begin() {
    const std::lock_guard lock(mutex_);
    if (left_ > 0) return;
    left_ = std::exchange(next_length_, 2 * next_length_);
    has_rolled_back_ = false;
  }
  // A rollback during a setback suggests that a rank was killed for memory, which must stay rare.
  void on_rollback() {
    const std::lock_guard lock(mutex_);
    if (!std::exchange(has_rolled_back_, true)) left_ *= rollback_factor;
    next_length_ = std::max(next_length_, left_);
  }
  void on_version() {
    const std::lock_guard lock(mutex_);
    left_ > 0 ? --left_ : next_length_ = std::max(next_length_ - 1, length_min);
  }
  [[nodiscard]] bool is_in_force() const {
    const std::lock_guard lock(mutex_);
    return left_ > 0;
  }

 private:
  mutable std::mutex mutex_;
  std::uint64_t left_ = 0;
  std::uint64_t next_length_ = length_min;
  bool has_rolled_back_ = false;
};

}  // namespace tocsin::store
