// Synchronisation in which the target takes part: fences, and post, start, complete and wait.
#include <algorithm>
#include <utility>

#include "messaging/groups/plain_collectives.hpp"
#include "mpi/calls/windows.hpp"
#include "mpi/errors/outcome.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Status;
using messaging::one_sided::completed_tag;
using messaging::one_sided::posted_tag;

std::vector<int> ranks_in(const Window& win, const messaging::Group& group) {
  std::vector<int> ranks;
  for (const ProcessId member : group.members()) {
    const auto rank = win.comm->group()->rank_of(member);
    if (!rank) reject(MPI_ERR_GROUP, "group has members that are not in win");
    ranks.push_back(*rank);
  }
  std::ranges::sort(ranks);
  return ranks;
}

}  // namespace

Result win_fence(int assertions, Window& win) {
  const Status status = win.memory->flush();
  if (!status.ok()) return outcome(*win.comm, status);
  win.epochs.fence =
      (assertions & MPI_MODE_NOSUCCEED) != 0 ? Epochs::Fence::none : Epochs::Fence::unused;
  return outcome(*win.comm, synchronize(*win.comm));
}

Result win_post(const messaging::Group& group, int /*assertions*/, Window& win) {
  if (const Status status = win.memory->health(); !status.ok()) return outcome(*win.comm, status);
  if (win.epochs.origins) reject(MPI_ERR_RMA_SYNC, "the last MPI_Win_post has had no MPI_Win_wait");
  const std::vector<int>& origins = win.epochs.origins.emplace(ranks_in(win, group));
  return outcome(*win.comm, win.memory->notify_post(origins));
}

Result win_start(const messaging::Group& group, int /*assertions*/, Window& win) {
  if (const Status status = win.memory->health(); !status.ok()) return outcome(*win.comm, status);
  win.epochs.check_no_lock_or_start();
  const std::vector<int>& targets = win.epochs.targets.emplace(ranks_in(win, group));
  return outcome(*win.comm, win.memory->await(targets, posted_tag));
}

Result win_complete(Window& win) {
  const auto targets = std::exchange(win.epochs.targets, std::nullopt);
  if (const Status status = win.memory->flush(); !status.ok()) return outcome(*win.comm, status);
  if (!targets) reject(MPI_ERR_RMA_SYNC, "there has been no MPI_Win_start");
  return outcome(*win.comm, win.memory->notify_completion(*targets));
}

Result win_wait(Window& win) {
  const auto origins = std::exchange(win.epochs.origins, std::nullopt);
  if (origins) return outcome(*win.comm, win.memory->await(*origins, completed_tag));
  if (const Status status = win.memory->health(); !status.ok()) return outcome(*win.comm, status);
  reject(MPI_ERR_RMA_SYNC, "there has been no MPI_Win_post");
}

Result win_test(Window& win, int& flag) {
  flag = !win.epochs.origins || win.memory->test(*win.epochs.origins, completed_tag);
  return flag != 0 ? win_wait(win) : Result{};
}

}  // namespace tocsin::mpi
