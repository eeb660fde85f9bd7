#include "threads.hpp"

#include <algorithm>

namespace history {

Threads::Threads(int heap_bytes) : heap_words_(heap_bytes / 8) {
  MPI_Comm_dup(MPI_COMM_WORLD, &comm_);
  server_ = std::thread(&Threads::serve, this);
}

void Threads::begin(const Step& step) {
  const std::lock_guard lock(mutex_);
  task_ = step;
  changed_.notify_all();
}

std::uint64_t Threads::end(const Step& step) {
  if (Random own = step.plan.fork(step.rank); own.one_in(4)) {
    std::thread(&Threads::churn_heap, this, own).join();
  }
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return !task_; });
  digest_.add(result_);
  return digest_.value();
}

void Threads::finish() {
  {
    const std::lock_guard lock(mutex_);
    is_finished_ = true;
    changed_.notify_all();
  }
  server_.join();
  MPI_Comm_free(&comm_);
}

// The lock is held across the MPI call, so checkpoints often find it held and waited for.
void Threads::serve() {
  thread_local Digest seen;
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return task_ || is_finished_; });
    if (!task_) return;
    const auto [number, rank, size, plan] = *task_;
    const int shift = Random(plan).below(size);
    Words words = seen.derive(1 + Random(plan).up_to(2048), rank);
    MPI_Sendrecv_replace(words.data(), static_cast<int>(words.size()), MPI_UINT64_T,
                         (rank + shift) % size, 0, (rank + size - shift) % size, 0, comm_,
                         MPI_STATUS_IGNORE);
    seen.add(words);
    result_ = seen.value();
    task_.reset();
    changed_.notify_all();
  }
}

void Threads::churn_heap(Random plan) {
  Words& block = heap_[plan.below(static_cast<int>(heap_.size()))];
  digest_.add(block);
  block = digest_.derive(plan.below(2 * heap_words_ / static_cast<int>(heap_.size()) + 1), 0);
  // Pages of zeros are left out of an image, and must come back as zeros.
  if (plan.one_in(3)) std::fill_n(block.begin(), block.size() / 2, 0);
}

}  // namespace history
