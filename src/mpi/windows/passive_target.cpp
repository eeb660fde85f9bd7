// Synchronisation in which the target takes no part: locks and flushes.
#include <atomic>

#include "mpi/calls/windows.hpp"
#include "mpi/entry/arguments.hpp"
#include "mpi/errors/outcome.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Status;
using messaging::one_sided::LockMode;

constexpr int every_rank = messaging::one_sided::Window::every_rank;

bool is_null(int rank, const Window& win) {
  return checked_destination(rank, *win.comm, "rank") == MPI_PROC_NULL;
}

Result open_epoch(Window& win, int rank, LockMode mode, int assertions) {
  if (win.memory->has_failed()) return outcome(*win.comm, win.memory->health());
  win.epochs.check_may_lock(rank);
  if ((assertions & MPI_MODE_NOCHECK) != 0) mode = LockMode::none;
  const Status status = mode == LockMode::none ? win.memory->health()
                        : rank == every_rank   ? win.memory->lock_all()
                                               : win.memory->lock(rank, mode);
  if (status.ok()) win.epochs.locks.push_back({rank, mode});
  return outcome(*win.comm, status);
}

// A failed window grants no more locks, so its locks need not be released. A program may therefore
// clean up after a lock that failed.
Result close_epoch(Window& win, int rank) {
  if (win.memory->has_failed()) return outcome(*win.comm, win.memory->health());
  const LockMode mode = win.epochs.take_lock(rank).mode;
  if (mode != LockMode::none) {
    if (rank == every_rank) {
      win.memory->unlock_all();
    } else {
      win.memory->unlock(rank, mode);
    }
  }
  return outcome(*win.comm, win.memory->flush(rank));
}

}  // namespace

Result win_lock(int lock_type, int rank, int assertions, Window& win) {
  if (lock_type != MPI_LOCK_SHARED && lock_type != MPI_LOCK_EXCLUSIVE) {
    reject(MPI_ERR_LOCKTYPE, "lock_type is neither MPI_LOCK_SHARED nor MPI_LOCK_EXCLUSIVE");
  }
  if (is_null(rank, win)) return {};
  const LockMode mode = lock_type == MPI_LOCK_SHARED ? LockMode::shared : LockMode::exclusive;
  return open_epoch(win, rank, mode, assertions);
}

Result win_unlock(int rank, Window& win) {
  return is_null(rank, win) ? Result{} : close_epoch(win, rank);
}

Result win_lock_all(int assertions, Window& win) {
  return open_epoch(win, every_rank, LockMode::shared, assertions);
}

Result win_unlock_all(Window& win) { return close_epoch(win, every_rank); }

Result win_flush(int rank, Window& win) {
  return is_null(rank, win) ? Result{} : outcome(*win.comm, win.memory->flush(rank));
}

Result win_flush_local(int rank, Window& win) {
  return is_null(rank, win) ? Result{} : outcome(*win.comm, win.memory->flush_local(rank));
}

Result win_flush_all(Window& win) { return outcome(*win.comm, win.memory->flush()); }

Result win_flush_local_all(Window& win) {
  return outcome(*win.comm, win.memory->flush_local(every_rank));
}

// A program may repeat this call until another rank's put arrives, which takes progress.
Result win_sync(Window& win) {
  if (!win.is_mapped) win.comm->engine().poll();
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return outcome(*win.comm, win.memory->health());
}

}  // namespace tocsin::mpi
