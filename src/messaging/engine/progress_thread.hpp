#pragma once

#include <atomic>
#include <optional>

#include "messaging/engine/engine.hpp"

namespace tocsin::messaging {

// Makes progress while the program computes, so that other ranks can access its windows.
//
// The thread stays out of the way of a program that calls MPI often: it wakes once per tick, and
// goes back to sleep without the lock if another thread has made progress since the last. Otherwise
// it makes progress itself, and watches the links for more. It never becomes the ThreadGate's
// leader, so the program's next call does not have to wait for it to wake.
class ProgressThread final : private Observer {
 public:
  // The thread runs while one of these exists. The first starts it, from within an MPI call.
  class Demand {
   public:
    explicit Demand(Engine& engine);
    Demand(const Demand&) = delete;
    Demand& operator=(const Demand&) = delete;
    ~Demand();

   private:
    ProgressThread& thread_;
  };

 private:
  explicit ProgressThread(Engine& engine);
  [[nodiscard]] static ProgressThread& instance(Engine& engine);

  void advance() override { is_attended_.store(true, std::memory_order_relaxed); }
  void run();
  // Returns the descriptor to watch, or nothing if there may be more work already.
  [[nodiscard]] std::optional<int> work();

  Engine& engine_;
  std::atomic<int> demands_ = 0;
  std::atomic<bool> is_attended_ = false;  // One of the program's threads has made progress.
};

}  // namespace tocsin::messaging
