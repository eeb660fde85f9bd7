#pragma once

#include <mutex>
#include <shared_mutex>

namespace tocsin::store {

// Lets worker threads read what the server's thread owns: the view, the holdings and the tasks.
// A worker enters the gate for each message that it handles, and the server's thread closes the
// gate for each change. So a worker keeps no reference to a buffer, and one that is dropped is free
// at once.
class WorkerGate {
 public:
  [[nodiscard]] std::shared_lock<std::shared_mutex> enter() const {
    const std::lock_guard turn(turnstile_);
    return std::shared_lock(inside_);
  }
  // Waits until no worker is inside. The gate stays closed for as long as the result lives.
  [[nodiscard]] std::unique_lock<std::shared_mutex> close() const {
    const std::lock_guard turn(turnstile_);
    return std::unique_lock(inside_);
  }

 private:
  // Keeps new workers out while the server waits. A shared_mutex alone would let them starve it.
  mutable std::mutex turnstile_;
  mutable std::shared_mutex inside_;
};

}  // namespace tocsin::store
