#pragma once

#include <atomic>
#include <cstdint>

#include "messaging/engine/engine.hpp"

namespace tocsin::mpi {

enum class Phase : std::uint8_t { before_init, running, finalized };

// Any thread may ask for the phase at any time.
inline constinit std::atomic<Phase> phase = Phase::before_init;
// Set by MPI_Init and never destroyed: exit handlers may still call MPI.
inline constinit std::atomic<board::AgentClient*> attached_agent_client = nullptr;
inline constinit std::atomic<messaging::Engine*> started_engine = nullptr;
// Set by tocsin_start: the other ranks would recover from this process's death.
inline constinit std::atomic<bool> is_expendable = false;

[[nodiscard]] inline messaging::Engine& engine() {
  return *started_engine.load(std::memory_order_relaxed);
}

}  // namespace tocsin::mpi
