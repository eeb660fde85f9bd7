#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <system_error>
#include <thread>

namespace tocsin::store {

// Runs tasks in order, on a thread that lasts only while there are some. Nobody joins it, since a
// disk may hold it for ever, so a task must own all that it uses.
class Errands {
 public:
  void add(std::function<void()> task) const {
    std::unique_lock lock(state_->mutex);
    state_->tasks.push_back(std::move(task));
    if (state_->tasks.size() > 1) return;
    lock.unlock();
    try {
      std::thread(run, state_).detach();
    } catch (const std::system_error&) {  // The user is at `ulimit -u`.
      run(state_);
    }
  }
  [[nodiscard]] bool are_done() const {
    const std::lock_guard lock(state_->mutex);
    return state_->tasks.empty();
  }
  // Waits until all are done. Returns whether there were any.
  [[nodiscard]] bool finish() const {
    std::unique_lock lock(state_->mutex);
    const bool were_any = !state_->tasks.empty();
    state_->done.wait(lock, [this] { return state_->tasks.empty(); });
    return were_any;
  }

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable done;
    std::deque<std::function<void()>> tasks;  // The first stays while it runs.
  };

  static void run(const std::shared_ptr<State>& state) {
    std::unique_lock lock(state->mutex);
    for (; !state->tasks.empty(); state->tasks.pop_front()) {
      std::function<void()>& task = state->tasks.front();
      lock.unlock();
      task();
      task = nullptr;
      lock.lock();
    }
    state->done.notify_all();
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace tocsin::store
