// What machines that are started one by one compare, to be sure that they run the same job.
#pragma once

#include <vector>

#include "agent/agent.hpp"

namespace tocsin::launch {

struct RunOptions;

// All nodes must agree in these.
[[nodiscard]] std::vector<agent::JobParameter> parameters_of(const agent::AgentSettings& job);

// The flags that reach the ranks or their files. A machine that joins takes over the ranks of
// others, so it must have these as a member has. Call it while `options` are as the user gave them.
[[nodiscard]] std::vector<agent::JobParameter> parameters_of_ranks(const RunOptions& options);

}  // namespace tocsin::launch
