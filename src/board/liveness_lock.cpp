#include "board/liveness_lock.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <memory>

#include "base/detached_thread.hpp"
#include "base/error.hpp"
#include "base/main_thread.hpp"
#include "base/thread_id.hpp"

namespace tocsin::board {
namespace {

// The robust mutexes of the thread that `hold_in_new_thread` has started. It has only the one.
robust_list_head* first_holders_list = nullptr;

}  // namespace

void LivenessLock::reset() {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  TOCSIN_ASSERT(pthread_mutex_init(&mutex_, &attributes) == 0);
  pthread_mutexattr_destroy(&attributes);
}

void LivenessLock::hold_until_exit() {
  // The lock belongs to a thread, and any but the first may end long before the process does.
  if (thread_id() != getpid()) return hold_in_new_thread();
  main_threads_lasting_mutex = &mutex_;
  hold_in_this_thread();
}

void LivenessLock::hold_in_new_thread() {
  const auto locked = std::make_shared<std::promise<void>>();
  const std::future<void> done = locked->get_future();
  start_detached_thread([this, locked] {
    hold_in_this_thread();
    std::size_t size = 0;
    ::syscall(SYS_get_robust_list, 0, &first_holders_list, &size);
    locked->set_value();
    while (true) pause();
  });
  done.wait();
}

// The new mutex may have the address of the old one. The first holder's list would then lead into
// this thread's, and never come back to its own head.
void LivenessLock::hold_after_restore() {
  if (first_holders_list != nullptr) first_holders_list->list.next = &first_holders_list->list;
  hold_in_this_thread();
}

void LivenessLock::hold_in_this_thread() { TOCSIN_ASSERT(pthread_mutex_lock(&mutex_) == 0); }

void LivenessLock::await_end() {
  pthread_mutex_lock(&mutex_);
  // Unlocking takes the mutex off this thread's robust list, which must not outlive the board.
  pthread_mutex_unlock(&mutex_);
}

}  // namespace tocsin::board
