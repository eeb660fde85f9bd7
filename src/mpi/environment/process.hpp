#pragma once

#include <atomic>
#include <cstdint>

#include "messaging/engine/engine.hpp"

namespace tocsin::mpi {

enum class Phase : std::uint8_t { before_init, running, finalized };

// Of the library, which MPI_Init or the first MPI_Session_init starts. Any thread may ask at any
// time.
inline constinit std::atomic<Phase> phase = Phase::before_init;
// Set by MPI_Init and never destroyed: exit handlers may still call MPI.
inline constinit std::atomic<board::AgentClient*> attached_agent_client = nullptr;
inline constinit std::atomic<messaging::Engine*> started_engine = nullptr;
// The attribute MPI_APPNUM: which of several commands started this process.
inline constinit int application_number = 0;
// Set by tocsin_start: the other ranks would recover from this process's death.
inline constinit std::atomic<bool> is_expendable = false;

[[nodiscard]] inline messaging::Engine& engine() {
  return *started_engine.load(std::memory_order_relaxed);
}

// The arguments are copied first, since other threads may use the library meanwhile.
int call_program(auto* callback, auto... arguments) {
  return engine().call_program([&] { return callback(arguments...); });
}

}  // namespace tocsin::mpi
