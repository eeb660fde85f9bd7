#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <utility>

#include "messaging/engine/biased_mutex.hpp"

namespace tocsin::messaging {

// The library's global lock, with leader/followers waiting. It is used under MPI_THREAD_MULTIPLE,
// in a protected process, whose checkpoint thread takes it, in a job of several nodes, for the
// Resender, and once there is a ProgressThread.
//
// Only one thread, the leader, can sleep on the process's doorbell. Other waiting threads are
// followers: they block on a condition variable, and check again whenever the leader wakes. A
// thread that may have satisfied another thread's condition wakes the leader.
class ThreadGate {
 public:
  explicit ThreadGate(std::function<void()> wake_sleeper)
      : wake_sleeper_(std::move(wake_sleeper)) {}

  // Until this is called there is one thread, and the lock costs nothing.
  void enable() { enabled_ = true; }
  // The same from within an MPI call, which then holds the lock until the outermost call returns.
  void enable_and_hold();
  // For the child of a fork, which has none of the threads that held the lock or waited for it.
  void disable() {
    enabled_ = has_sleeper_ = false;
    is_wanted_ = false;
  }

  // Calls are counted even while the lock is disabled, since a nested one may enable it.
  void lock() {
    Caller& caller = own_caller();
    if (caller.depth++ == 0 && enabled_) enter(caller);
  }
  void unlock() {
    Caller& caller = own_caller();
    if (caller.holds && caller.depth == 1) leave(caller);
    // Last, so that a signal handler which calls MPI_Abort never waits for its own thread.
    --caller.depth;
  }

  [[nodiscard]] bool is_contended() const {
    return contenders_.load(std::memory_order_relaxed) > 0;
  }
  [[nodiscard]] bool has_sleeper() const { return has_sleeper_; }
  void wake_sleeper() const {
    if (has_sleeper_) wake_sleeper_();
  }

  // Each of these releases the lock, at any recursion depth, until it returns.
  void run_unlocked(const std::function<void()>& pause);
  void sleep_as_leader(const std::function<void()>& sleep);
  void wait_as_follower();

  // While it lives, this thread is outside the library as if its call had returned.
  class Excursion;

  // Takes the lock, unless another thread sleeps as the leader or is waiting for the lock.
  [[nodiscard]] bool lock_if_unattended();
  // The same, but it does not wait for a thread that holds the lock either.
  [[nodiscard]] bool try_lock_if_unattended();
  // Takes the lock ahead of all other threads, and returns once none of them is asleep on the
  // doorbell either. Each is then outside the library, or waits for the lock.
  void seize();
  // A thread that holds the lock for long calls this wherever it could as well have slept. Returns
  // whether another thread has seized the lock meanwhile.
  bool give_way() {
    if (!is_wanted_.load(std::memory_order_relaxed)) [[likely]]
      return false;
    await_seizure();
    return true;
  }

 private:
  struct Caller {
    int depth;  // The program's callbacks may call MPI again.
    bool holds;
  };

  void await_seizure();
  bool keep_if_unattended(std::unique_lock<BiasedMutex> lock);
  void contend();
  void take_mutex() {
    if (!mutex_.try_lock()) contend();
  }
  void enter(Caller& caller) {
    take_mutex();
    caller.holds = true;
    give_way();
  }
  void leave(Caller& caller) {
    caller.holds = false;
    wake_sleeper();
    mutex_.unlock();
  }
  // Each use of `caller_` calls the dynamic linker, unless the compiler is made to keep its
  // address.
  [[nodiscard]] static Caller& own_caller() {
    Caller* caller = &caller_;
    asm("" : "+r"(caller));
    return *caller;
  }

  static inline thread_local constinit Caller caller_{};

  std::function<void()> wake_sleeper_;
  bool enabled_ = false;
  bool has_sleeper_ = false;
  std::atomic<bool> is_wanted_ = false;
  std::atomic<int> contenders_ = 0;  // Threads that are blocked on the mutex.
  BiasedMutex mutex_;
  std::condition_variable_any seized_;
  std::condition_variable_any sleeper_woke_;
};

class ThreadGate::Excursion {
 public:
  explicit Excursion(ThreadGate& gate) : gate_(gate), before_(caller_) {
    if (before_.holds) gate_.leave(caller_);
    caller_.depth = 0;
  }
  Excursion(const Excursion&) = delete;
  Excursion& operator=(const Excursion&) = delete;
  ~Excursion() {
    caller_.depth = before_.depth;
    if (before_.holds) gate_.enter(caller_);
  }

 private:
  ThreadGate& gate_;
  Caller before_;
};

}  // namespace tocsin::messaging
