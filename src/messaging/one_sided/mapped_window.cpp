#include "messaging/one_sided/mapped_window.hpp"

#include <atomic>
#include <utility>

#include "messaging/one_sided/shared_memory.hpp"

namespace tocsin::messaging::one_sided {

using transport::SharedSegment;

Status MappedWindow::create(Communicator& comm, std::size_t size,
                            std::unique_ptr<MappedWindow>& window) {
  std::unique_ptr<SharedSegment> segment;
  const Status status = share_memory(comm, size_of_locks(comm.size()) + size, segment);
  if (status.ok() && segment) window = std::make_unique<MappedWindow>(comm, std::move(segment));
  return status;
}

MappedWindow::MappedWindow(Communicator& comm, std::unique_ptr<SharedSegment> segment)
    : Window(comm),
      segment_(std::move(segment)),
      epoch_locks_(reinterpret_cast<ReaderWriterLock*>(segment_->memory()), comm.size()),
      atomic_locks_(epoch_locks_.data() + comm.size(), comm.size()) {}

std::size_t MappedWindow::size_of_locks(int ranks) {
  constexpr std::size_t page = 4096;
  return (2 * sizeof(ReaderWriterLock) * ranks + page - 1) / page * page;
}

std::byte* MappedWindow::memory() const {
  return segment_->memory() + size_of_locks(comm().size());
}

// Faults are checked after the lock is taken, so none is granted once a death is on the board.
Status MappedWindow::acquire(std::span<ReaderWriterLock> locks, LockMode mode) {
  for (LockRequest request(locks, mode);; comm().engine().poll()) {
    const bool is_taken = request.try_lock();
    const Status status = health();
    if (is_taken && !status.ok()) {
      for (ReaderWriterLock& lock : locks) lock.unlock(mode);
    }
    if (is_taken || !status.ok()) return status;
  }
}

std::shared_ptr<Request> MappedWindow::start(const Access& access) {
  if (!access.is_atomic) {
    perform(access, access.target);
    return nullptr;
  }
  if (acquire(atomic_locks_.subspan(access.rank, 1), LockMode::exclusive).ok()) {
    perform(access, access.target);
    atomic_locks_[access.rank].unlock(LockMode::exclusive);
  }
  return nullptr;
}

Status MappedWindow::flush(int /*rank*/) {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  poll_now_and_then();
  return health();
}

Status MappedWindow::lock(int rank, LockMode mode) {
  return acquire(epoch_locks_.subspan(rank, 1), mode);
}

void MappedWindow::unlock_all() {
  for (ReaderWriterLock& lock : epoch_locks_) lock.unlock(LockMode::shared);
}

}  // namespace tocsin::messaging::one_sided
