#pragma once

#include <functional>
#include <memory>

#include "base/event_loop.hpp"
#include "board/life_lock.hpp"

namespace tocsin::agent {

// Tells the loop when a process has let go of its life lock. A futex cannot be polled, so a small
// thread sleeps on each. If no thread is to be had, the death is still noticed, only later.
class LifeWatch {
 public:
  // `lock` shares in owning the board, because the thread may outlive everything else.
  LifeWatch(EventLoop& loop, std::shared_ptr<board::LifeLock> lock, std::function<void()> on_end);
  LifeWatch(const LifeWatch&) = delete;
  ~LifeWatch();

 private:
  struct Shared;

  static void* await_end(void* argument);

  std::shared_ptr<Shared> shared_;
};

}  // namespace tocsin::agent
