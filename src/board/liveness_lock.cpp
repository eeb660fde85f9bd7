#include "board/liveness_lock.hpp"

#include <unistd.h>

#include <csignal>
#include <future>
#include <thread>

#include "base/error.hpp"
#include "base/thread_id.hpp"

namespace tocsin::board {

void LivenessLock::reset() {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  TOCSIN_ASSERT(pthread_mutex_init(&mutex_, &attributes) == 0);
  pthread_mutexattr_destroy(&attributes);
}

void LivenessLock::hold_until_exit() {
  if (thread_id() == getpid()) return hold_in_this_thread();
  // The lock belongs to a thread, and this one may end long before the process does.
  std::promise<void> locked;
  std::future<void> done = locked.get_future();
  std::thread([this, locked = std::move(locked)]() mutable {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    hold_in_this_thread();
    locked.set_value();
    while (true) pause();
  }).detach();
  done.wait();
}

void LivenessLock::hold_in_this_thread() { TOCSIN_ASSERT(pthread_mutex_lock(&mutex_) == 0); }

void LivenessLock::await_end() {
  pthread_mutex_lock(&mutex_);
  // Unlocking takes the mutex off this thread's robust list, which must not outlive the board.
  pthread_mutex_unlock(&mutex_);
}

}  // namespace tocsin::board
