#include "agent/children/exit_watcher.hpp"

#include <pthread.h>

#include <mutex>

#include "board/priority.hpp"

namespace tocsin::agent {

struct ExitWatcher::Shared {
  std::shared_ptr<board::LivenessLock> lock;
  // Allocated beforehand: a thread's first malloc takes about 100 microseconds.
  std::function<void()> task;
  std::mutex mutex;
  EventLoop* loop = nullptr;  // Null once the watcher is destroyed. Written by the loop's thread.
};

ExitWatcher::ExitWatcher(EventLoop& loop, std::shared_ptr<board::LivenessLock> lock,
                         std::function<void()> on_end)
    : shared_(std::make_shared<Shared>()) {
  shared_->lock = std::move(lock);
  shared_->task = [watch = std::weak_ptr(shared_), on_end = std::move(on_end)] {
    if (const auto shared = watch.lock(); shared && shared->loop != nullptr) on_end();
  };
  shared_->loop = &loop;

  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstacksize(&attributes, 256 << 10);
  ::pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  auto* argument = new std::shared_ptr<Shared>(shared_);
  pthread_t thread{};
  if (::pthread_create(&thread, &attributes, await_end, argument) != 0) delete argument;
  ::pthread_attr_destroy(&attributes);
}

ExitWatcher::~ExitWatcher() {
  const std::lock_guard guard(shared_->mutex);
  shared_->loop = nullptr;
}

void* ExitWatcher::await_end(void* argument) {
  const std::unique_ptr<std::shared_ptr<Shared>> owned(
      static_cast<std::shared_ptr<Shared>*>(argument));
  const std::shared_ptr<Shared>& shared = *owned;
  board::raise_priority_or_shorten_slice();
  shared->lock->await_end();

  const std::lock_guard guard(shared->mutex);
  if (shared->loop != nullptr) shared->loop->post(std::move(shared->task));
  return nullptr;
}

}  // namespace tocsin::agent
