#pragma once

#include <atomic>
#include <cstdint>

#include "base/time.hpp"

namespace tocsin::board {

// Lets a process sleep until a peer or its agent has something for it, and costs whoever rings no
// system call while it is awake. The sleeper calls `prepare`, looks for work once more, sleeps,
// and calls `finish`. The ringer publishes its work and then calls `ring`.
class Doorbell {
 public:
  // A futex is the faster way to sleep. A process that also waits for sockets sleeps in epoll, on
  // the eventfd that goes with its doorbell.
  enum class Sleep : std::uint32_t { awake, on_futex, on_descriptor };

  void prepare(Sleep way) {
    way_.store(way, std::memory_order_relaxed);
    unrung_.store(1, std::memory_order_release);
    std::atomic_thread_fence(std::memory_order_seq_cst);
  }
  // May return early.
  void sleep_on_futex(Duration limit);
  void finish() {
    unrung_.store(0, std::memory_order_relaxed);
    way_.store(Sleep::awake, std::memory_order_relaxed);
  }

  void ring(int eventfd) {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (unrung_.load(std::memory_order_relaxed) != 0 && unrung_.exchange(0) != 0) wake(eventfd);
  }

  // Wakes a futex sleeper even if it seems to have been rung: that ringer may have been killed
  // before its system call.
  void wake_if_on_futex();

 private:
  void wake(int eventfd);

  std::atomic<std::uint32_t> unrung_;
  std::atomic<Sleep> way_;
};

// Makes an eventfd to wait on edge-triggered. It is never read, so one write wakes every waiter.
[[nodiscard]] int make_bell();
void strike_bell(int eventfd);

}  // namespace tocsin::board
