// Where this host is: its place in the host list, and its rack. The checkpoint store keeps parity
// away from a host's neighbours, and out of its rack.
#pragma once

#include <cstddef>

#include "launch/options.hpp"

namespace tocsin::launch {

// For the node that has `index` in `options.job.nodes`, before it gets a seat by joining. The rack
// is that of --rack, or else of the host list, or else of Slurm's topology.
void locate_in_site(const RunOptions& options, std::size_t index, agent::AgentSettings& settings);

}  // namespace tocsin::launch
