#pragma once

#include <functional>
#include <vector>

#include "agent/agent.hpp"
#include "agent/output/forwarder.hpp"

namespace tocsin::launch {

using NodeRunner = std::function<agent::NodeExit(std::size_t index, agent::Resources resources,
                                                 agent::OutputForwarder& output)>;

// Runs each of this machine's nodes, from `first` on, in a child process, and returns their
// combined result. This process is their supervisor: it forwards signals, and merges their output.
// `proxy` leads to the launch proxy that reads that output, if there is one.
//
// Each side cleans up after the other. If an agent is killed, the supervisor kills all of its
// descendants and then sends a leave notice for it. If the supervisor is killed, each agent kills
// its own descendants and leaves the job.
//
// Once one node has seen the job end, agents that do not exit soon are killed. They are frozen or
// partitioned, and no node remains to tell them the result.
[[nodiscard]] agent::NodeExit supervise_nodes(const agent::AgentSettings& job, std::size_t first,
                                              std::vector<agent::Resources> nodes,
                                              agent::FlushSocket proxy, const NodeRunner& run_node);

}  // namespace tocsin::launch
