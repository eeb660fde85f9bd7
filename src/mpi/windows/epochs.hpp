#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "messaging/one_sided/window.hpp"

namespace tocsin::mpi {

// The epochs that this process has open on a window. Each check rejects the call with
// MPI_ERR_RMA_SYNC.
struct Epochs {
  // A fence opens an epoch only if an access follows it.
  enum class Fence : std::uint8_t { none, unused, used };
  struct Lock {
    int rank = 0;  // Or `every_rank`.
    // What there is to release: none under MPI_MODE_NOCHECK.
    messaging::one_sided::LockMode mode = messaging::one_sided::LockMode::none;
  };

  // Checks that some epoch allows the access.
  void note_access(int rank);
  void check_may_lock(int rank) const;
  // Checks that the lock is held, and forgets it.
  [[nodiscard]] Lock take_lock(int rank);
  // Checks that the only access epoch, if any, is a fence's.
  void check_no_lock_or_start() const;
  void check_closed() const;

  Fence fence = Fence::none;
  std::vector<Lock> locks;
  std::optional<std::vector<int>> origins;  // Between MPI_Win_post and MPI_Win_wait.
  std::optional<std::vector<int>> targets;  // Between MPI_Win_start and MPI_Win_complete. Sorted.
};

}  // namespace tocsin::mpi
