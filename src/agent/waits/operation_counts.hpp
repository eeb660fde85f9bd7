#pragma once

#include <cstdint>
#include <map>
#include <ranges>

#include "agent/children/local_processes.hpp"

namespace tocsin::agent {

using OperationCounts = std::map<ProcessId, std::uint64_t>;

// ProcessSlot::operations of each local process that is between MPI_Init and MPI_Finalize.
[[nodiscard]] inline OperationCounts count_operations(const LocalProcesses& processes) {
  OperationCounts counts;
  for (const Process& process : processes.processes() | std::views::values) {
    if (process.stage() == ExitRecord::Stage::attached && !process.has_ended())
      counts[process.id()] = process.slot().operations;
  }
  return counts;
}

}  // namespace tocsin::agent
