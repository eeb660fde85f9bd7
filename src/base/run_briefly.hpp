#pragma once

#include <functional>
#include <future>
#include <system_error>
#include <thread>

#include "base/time.hpp"

namespace tocsin {

// For work on a disk that may have stalled. Returns false if `work` is still under way after
// `limit`, which begins anew whenever `has_advanced` says so at its end. The work then goes on by
// itself, so it must own all that it uses.
inline bool run_briefly(Duration limit, const std::function<void()>& work,
                        const std::function<bool()>& has_advanced = {}) {
  std::packaged_task<void()> task(work);
  const std::future<void> done = task.get_future();
  std::thread thread;
  try {
    thread = std::thread(std::move(task));
  } catch (const std::system_error&) {  // The user is at `ulimit -u`.
    work();
    return true;
  }
  bool is_done = false;
  do {
    is_done = done.wait_for(limit) == std::future_status::ready;
  } while (!is_done && has_advanced && has_advanced());
  is_done ? thread.join() : thread.detach();
  return is_done;
}

}  // namespace tocsin
