// Which cores each rank is bound to.
//
// All allowed cores are distributed, however few the ranks are. So a rank's threads have room, and
// small jobs that share a machine spread over it evenly without coordination.
#pragma once

#include <sched.h>

#include <span>
#include <vector>

#include "launch/cores/topology.hpp"
#include "launch/options.hpp"

namespace tocsin::launch {

// Divides the cores into consecutive ranges of nearly equal size. A core is split into hardware
// threads only if there are fewer cores than ranks. Empty if there are too few threads as well.
[[nodiscard]] std::vector<cpu_set_t> distribute_cores(std::span<const Core> cores,
                                                      std::size_t rank_count);

// Confines this process, and so all that it starts, to the cores of --cpu-set. Throws Error.
void confine_to_cpu_set(const Binding& binding);

// For each node of the job, the shares of its ranks. The list is empty for a node that is not on
// the machine of node `here`, and for every node if ranks should stay unbound.
[[nodiscard]] std::vector<std::vector<cpu_set_t>> plan_shares(const RunOptions& options,
                                                              std::size_t here);

// For --report-bindings: a line for each rank that the node starts with.
[[nodiscard]] std::vector<std::string> describe_shares(const agent::AgentSettings& node);

}  // namespace tocsin::launch
