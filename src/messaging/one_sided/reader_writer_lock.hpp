#pragma once

#include <atomic>
#include <cstdint>

#include "messaging/one_sided/window.hpp"

namespace tocsin::messaging::one_sided {

// A lock that nobody sleeps on. It may be in shared memory, where zeros mean that it is free.
//
// Only the holder releases a lock. A dead process's lock stays held, so other ranks wait until they
// learn of the death, and never see half-written data. File locks would not work: the kernel
// releases them before the agent has reported the death.
class alignas(64) ReaderWriterLock {
 public:
  [[nodiscard]] bool try_lock(LockMode mode) {
    const bool shared = mode == LockMode::shared;
    for (std::int32_t seen = holders_; shared ? seen != held_exclusively : seen == 0;) {
      if (holders_.compare_exchange_weak(seen, shared ? seen + 1 : held_exclusively)) return true;
    }
    return false;
  }

  void unlock(LockMode mode) {
    if (mode == LockMode::shared) {
      holders_.fetch_sub(1, std::memory_order_release);
    } else {
      holders_.store(0, std::memory_order_release);
    }
  }

 private:
  static constexpr std::int32_t held_exclusively = -1;

  std::atomic<std::int32_t> holders_ = 0;  // The number of readers, or `held_exclusively`.
};

}  // namespace tocsin::messaging::one_sided
