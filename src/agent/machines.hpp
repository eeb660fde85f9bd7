#pragma once

#include <vector>

#include "agent/agent.hpp"
#include "protocol/recovery/placement.hpp"

namespace tocsin::agent {

// The nodes that one mpiexec runs share a machine. Empty if that is so of all nodes, or of none.
[[nodiscard]] protocol::SharedMachines shared_machines(const AgentSettings& settings);
[[nodiscard]] std::vector<NodeId> nodes_on_own_machine(const AgentSettings& settings);

}  // namespace tocsin::agent
