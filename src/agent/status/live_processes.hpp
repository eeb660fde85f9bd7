#pragma once

#include <vector>

#include "agent/children/local_processes.hpp"
#include "agent/status/reports.hpp"

namespace tocsin::agent::status {

// The local processes that have neither ended nor returned from MPI_Finalize.
[[nodiscard]] inline std::vector<LiveProcess> live_processes(const LocalProcesses& local_processes,
                                                             Instant now) {
  std::vector<LiveProcess> processes;
  for (const auto& [slot, process] : local_processes.processes()) {
    if (process.has_ended() || process.stage() == ExitRecord::Stage::finalized) continue;
    std::optional<board::BlockedCall> wait = process.slot().wait.read(now);
    if (wait) {
      for (ProcessId& peer : wait->peers) peer = local_processes.names().for_agents(peer);
    }
    processes.push_back({.id = process.id(),
                         .rank = process.rank(),
                         .pid = process.pid(),
                         .finalizing = process.stage() == ExitRecord::Stage::finalizing,
                         .wait = std::move(wait)});
  }
  return processes;
}

}  // namespace tocsin::agent::status
