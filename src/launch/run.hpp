#pragma once

#include <sys/types.h>

#include "launch/options.hpp"

namespace tocsin::launch {

// What leads, besides the standard streams, to a launch proxy that relays them.
struct RelayEnds {
  agent::FlushSocket flushes;
  Descriptor input_cut;  // See InputSpool::Settings, for the next too.
  Descriptor input_silence;
  agent::FlushSocket seats;  // Takes each agent::SeatChange, and never blocks.
};

[[nodiscard]] inline bool keeps_all_input(const agent::AgentSettings& job) {
  return job.protect || job.max_restarts > 0;
}

// Applies the flags that concern only the process that the user started: --stdin and --timeout.
// Throws Error.
void prepare_launcher(const RunOptions& options);

// Whether the job must be started with `launch_job`. Throws Error.
[[nodiscard]] bool needs_other_hosts(const RunOptions& options);

// Runs this machine's part of a job, and returns the exit status. Throws Error.
[[nodiscard]] int run_job(RunOptions options);

// The steps of `run_job`, which a launch proxy and the doctor call one by one. These throw Error.
void prepare_process();
// Draws the job's id, and a key unless one is set. Nodes that inherit both need no bootstrap.
void generate_identity(agent::AgentSettings& job);
[[nodiscard]] std::vector<agent::NodeAddress> nodes_of(const RunOptions& options);
// `first` is this host's first node.
void prepare_to_run(RunOptions& options, std::size_t first);
// `plan_cores` reads files, so call it before the job forms. Later, a delay would look like a
// fault.
using CoreShares = std::vector<std::vector<cpu_set_t>>;
[[nodiscard]] CoreShares plan_cores(RunOptions& options, std::size_t first);
[[nodiscard]] agent::NodeExit run_nodes(const RunOptions& options, const CoreShares& shares,
                                        std::size_t first, std::vector<agent::Resources> nodes,
                                        std::optional<RelayEnds> relay = {});

// Runs the agent for a singleton: a program that was started without a launcher, as a job of one
// rank. Standard input is the channel to that program.
[[nodiscard]] int adopt_singleton(pid_t pid);

}  // namespace tocsin::launch
