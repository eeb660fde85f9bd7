// A child that replaces a dead process must get that one's home node, or sums would change. But
// MPI_Comm_spawn does not say whom its children replace, so its root infers that:
//
//   The parents are                       The children replace
//   the survivors of some communicator    its dead members, in the order of their ranks
//   any other group, as MPI_COMM_SELF     the dead that the root's program has learned of, unless
//                                         the root shares a communicator with their replacements
//
// So a death that another part of the job has mended changes no child's home.
#pragma once

#include <map>
#include <vector>

#include "messaging/groups/communicator.hpp"

namespace tocsin::messaging {

// The home nodes of `count` children. Those that replace nobody get the homes that they would have
// got in a run without faults.
[[nodiscard]] std::vector<NodeId> choose_homes(const Communicator& parents, int count);

// An estimate of the processes on each live node, before `count` children are started.
[[nodiscard]] std::map<NodeId, int> estimate_loads(const Communicator& parents, int count);

}  // namespace tocsin::messaging
