#include "mpi/windows/epochs.hpp"

#include <mpi.h>

#include <algorithm>

#include "mpi/entry/result.hpp"

namespace tocsin::mpi {
namespace {

constexpr int every_rank = messaging::one_sided::Window::every_rank;

bool is_locked(const std::vector<Epochs::Lock>& locks, int rank) {
  return std::ranges::any_of(locks, [rank](const Epochs::Lock& lock) {
    return lock.rank == rank || lock.rank == every_rank || rank == every_rank;
  });
}

}  // namespace

void Epochs::note_access(int rank) {
  if (is_locked(locks, rank) || (targets && std::ranges::binary_search(*targets, rank))) return;
  if (fence == Fence::none || !locks.empty() || targets) {
    reject(MPI_ERR_RMA_SYNC, "no fence, lock or MPI_Win_start gives access to rank {}", rank);
  }
  fence = Fence::used;
}

void Epochs::check_may_lock(int rank) const {
  if (is_locked(locks, rank)) reject(MPI_ERR_RMA_SYNC, "this process already has that lock");
  if (targets) reject(MPI_ERR_RMA_SYNC, "MPI_Win_start has not been matched by MPI_Win_complete");
  if (fence == Fence::used) reject(MPI_ERR_RMA_SYNC, "accesses are waiting for MPI_Win_fence");
}

Epochs::Lock Epochs::take_lock(int rank) {
  const auto found = std::ranges::find(locks, rank, &Lock::rank);
  if (found == locks.end()) reject(MPI_ERR_RMA_SYNC, "this process does not have that lock");
  const Lock lock = *found;
  locks.erase(found);
  return lock;
}

void Epochs::check_no_lock_or_start() const {
  if (!locks.empty()) reject(MPI_ERR_RMA_SYNC, "this process still has a lock on the window");
  if (targets) reject(MPI_ERR_RMA_SYNC, "MPI_Win_start has not been matched by MPI_Win_complete");
}

void Epochs::check_closed() const {
  check_no_lock_or_start();
  if (origins) reject(MPI_ERR_RMA_SYNC, "MPI_Win_post has not been matched by MPI_Win_wait");
}

}  // namespace tocsin::mpi
