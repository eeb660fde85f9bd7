#include "messaging/engine/thread_gate.hpp"

namespace tocsin::messaging {
namespace {

// The calling thread's recursion depth. The program's callbacks may call MPI again.
thread_local int depth = 0;

}  // namespace

void ThreadGate::take_mutex() {
  if (mutex_.try_lock()) return;
  ++contenders_;
  mutex_.lock();
  --contenders_;
}

void ThreadGate::enter() {
  if (depth++ > 0) return;
  take_mutex();
  give_way();
}

void ThreadGate::leave() {
  // The call that enabled the lock began without it.
  if (depth == 0) return;
  if (depth == 1) {
    wake_sleeper();
    mutex_.unlock();
  }
  --depth;  // Last, so that a signal handler which calls MPI_Abort never waits for its own thread.
}

void ThreadGate::enable_and_hold() {
  if (!std::exchange(enabled_, true)) enter();
}

bool ThreadGate::lock_if_unattended() { return keep_if_unattended(std::unique_lock(mutex_)); }

bool ThreadGate::try_lock_if_unattended() {
  return keep_if_unattended(std::unique_lock(mutex_, std::try_to_lock));
}

bool ThreadGate::keep_if_unattended(std::unique_lock<std::mutex> lock) {
  if (!lock || has_sleeper_ || is_wanted_ || contenders_ > 0) return false;
  ++depth;
  lock.release();
  return true;
}

void ThreadGate::seize() {
  is_wanted_ = true;
  ++depth;
  mutex_.lock();
  while (has_sleeper_) {
    wake_sleeper_();
    wait_as_follower();
  }
  is_wanted_ = false;
  seized_.notify_all();
}

void ThreadGate::await_seizure() {
  seized_.wait(mutex_, [this] { return !is_wanted_; });
}

void ThreadGate::run_unlocked(const std::function<void()>& pause) {
  const bool held = enabled_ && depth > 0;
  if (held) mutex_.unlock();
  pause();
  if (held) take_mutex();
}

void ThreadGate::sleep_as_leader(const std::function<void()>& sleep) {
  has_sleeper_ = true;
  run_unlocked(sleep);
  has_sleeper_ = false;
  if (enabled_) sleeper_woke_.notify_all();
}

void ThreadGate::wait_as_follower() { sleeper_woke_.wait(mutex_); }

}  // namespace tocsin::messaging
