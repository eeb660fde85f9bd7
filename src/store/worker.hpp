#pragma once

#include <functional>
#include <stop_token>
#include <thread>

#include "base/event_loop.hpp"

namespace tocsin::store {

// A thread that runs an event loop. Signals go to other threads.
class Worker {
 public:
  // Calls `after_round` whenever the loop has done something.
  Worker(
      EventLoop& loop, const char* name, std::function<void()> after_round = [] {});
  // Runs what has been posted so far, and then ends the thread.
  ~Worker();

  // Tells a long task that the destructor is waiting for it.
  [[nodiscard]] std::stop_token stop_token() const { return thread_.get_stop_token(); }

 private:
  EventLoop& loop_;
  bool done_ = false;
  std::jthread thread_;
};

}  // namespace tocsin::store
