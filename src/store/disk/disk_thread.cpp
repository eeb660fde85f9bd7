#include "store/disk/disk_thread.hpp"

#include <pthread.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>

namespace tocsin::store {
namespace {

// The only tasks left at exit remove old versions, which the next job would do anyway.
constexpr Duration stall_limit_at_exit = 3s;

}  // namespace

struct DiskThread::Shared {
  struct Queued : Running {
    Task task;
  };

  // Call it with the lock held, whenever the front of the queue changes.
  void start_front() {
    if (!queue.empty()) queue.front().began = queue.front().progressed = Clock::now();
    changed.notify_all();
  }

  std::mutex mutex;
  std::condition_variable changed;
  EventLoop* owner_loop = nullptr;  // Null once the owner is being destroyed.
  std::deque<Queued> queue;         // The task in front is the one that is running.
};

void DiskThread::Context::note_progress() const {
  const std::lock_guard lock(shared.mutex);
  shared.queue.front().progressed = Clock::now();
}

bool DiskThread::Context::stop_requested() const {
  const std::lock_guard lock(shared.mutex);
  return shared.owner_loop == nullptr;
}

void DiskThread::Context::post(std::function<void()> callback) const {
  const std::lock_guard lock(shared.mutex);
  if (shared.owner_loop != nullptr) shared.owner_loop->post(std::move(callback));
}

DiskThread::DiskThread(EventLoop& owner_loop, const char* name)
    : shared_(std::make_shared<Shared>()) {
  shared_->owner_loop = &owner_loop;
  thread_ = std::thread(work, shared_, name);
}

DiskThread::~DiskThread() {
  std::unique_lock lock(shared_->mutex);
  shared_->owner_loop = nullptr;
  shared_->changed.notify_all();
  while (!shared_->queue.empty()) {
    const Instant deadline = shared_->queue.front().progressed + stall_limit_at_exit;
    if (Clock::now() >= deadline) {
      thread_.detach();
      return;
    }
    shared_->changed.wait_until(lock, deadline);
  }
  lock.unlock();
  thread_.join();
}

DiskThread::TaskId DiskThread::submit(std::string purpose, Task task) {
  const std::lock_guard lock(shared_->mutex);
  shared_->queue.push_back({{++last_id_, std::move(purpose)}, std::move(task)});
  if (shared_->queue.size() == 1) shared_->start_front();
  return last_id_;
}

bool DiskThread::cancel(TaskId id) {
  const std::lock_guard lock(shared_->mutex);
  if (shared_->queue.empty() || shared_->queue.front().id == id) return false;
  return std::erase_if(shared_->queue, [id](const auto& queued) { return queued.id == id; }) > 0;
}

std::optional<DiskThread::Running> DiskThread::running() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->queue.empty() ? std::nullopt : std::optional<Running>(shared_->queue.front());
}

void DiskThread::work(const std::shared_ptr<Shared>& shared, const char* name) {
  // This also turns SIGXFSZ into EFBIG from the call that raises it.
  sigset_t all;
  ::sigfillset(&all);
  ::sigdelset(&all, SIGBUS);  // See memory/hidden_file.hpp.
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  ::pthread_setname_np(::pthread_self(), name);
  std::optional<PrivateFileTable> files;

  std::unique_lock lock(shared->mutex);
  for (;;) {
    shared->changed.wait(lock, [&] { return !shared->queue.empty() || !shared->owner_loop; });
    if (shared->queue.empty()) return;
    Task task = std::exchange(shared->queue.front().task, nullptr);
    lock.unlock();
    std::exchange(task, nullptr)(Context{*shared, files});
    lock.lock();
    shared->queue.pop_front();
    shared->start_front();
  }
}

}  // namespace tocsin::store
