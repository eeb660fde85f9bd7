#pragma once

#include <functional>
#include <vector>

#include "agent/agent.hpp"
#include "agent/output/forwarder.hpp"

namespace tocsin::cli {

using NodeRunner = std::function<agent::Outcome(std::size_t local_index, agent::Resources resources,
                                                agent::OutputForwarder& output)>;

// Runs each node in a child process, so that none is special, and returns how they fared.
// This process only merges their output, passes on signals, and takes them along if it dies.
//
// Once one node has seen the job end, those that have not within `patience` are killed: they are
// frozen or cut off, and nobody is left to tell them.
[[nodiscard]] agent::Outcome run_local_nodes(std::vector<agent::Resources> nodes, Duration patience,
                                             const NodeRunner& run_node);

}  // namespace tocsin::cli
